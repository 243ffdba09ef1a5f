# 9451: An isolated diverged replica uploaded its lost ops again

**Found by** a model-run test of [8800](8800-diverged-replica-renamed-the-present-log.md) on real processes.

**Symptom.** A diverged replica kept running, and reached the shared store but not its peers. After those had renamed its objects to `*.abandoned`, it uploaded the ops again.
`tail` then failed on the serving replicas, or with `--archive`.

**Cause.** Only a log without any confirmation was kept out of a contradicting store. This one had a confirmation from before the rollback.

**Fix.** An uploader adds nothing to a contradicting shared store until a serving primary confirms its log after the listing that showed the contradiction. The last listing
before a stop is checked too. A further op cannot be the condition: the record of an upload is the only op that an idle log gets, so it would never rename or upload.

**Test.** `TestIsolatedLogUploadsNoLostOpToASharedStore`.

**Cost.** A replica of the majority reports an archive error for one pass when it finds a contradiction. An isolated one lists the store in each pass.
Until the store has an object that contradicts it, an isolated replica still uploads.
