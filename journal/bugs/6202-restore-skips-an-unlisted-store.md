# 6202: A restore skipped a store that it could not list (A2)

**Found by** a model-run test of the archive. After 503 for one listing, `restore` copied no event into that store and exited with 0.

**Cause.** An unreadable target counted as having every file of the other stores, so that one failed volume prevented no restore.

**Fix.** The restore fails and names the store. **Cost.** A replica whose archive volume has failed needs a new volume first, or is left out with `--index` and started empty.

**Test.** `TestArchiveCopyFailsIfItCannotListATarget`. The lifecycle test had restored onto failed volumes, and now replaces them by empty ones; its sources are the same.
