# 2410: Independent check of S3 stores

**Tried.** Three event log clusters on SeaweedFS, for 1 to 2 minutes each: a TLS proxy that lost 30% of the responses, corrupted uploads and truncated
downloads; killed replicas and backups; a paused and a killed server; nested prefixes; two spellings of one URL; foreign objects under a prune; invalid URLs.
Two restores returned all 34,000 and 33,100 acknowledged events. No output or log contained a secret. `status` reported the paused server after 32 s.

**Fixed.**

- A prune deleted an intact checkpoint whose read had failed. After an interrupted prune that can be the only base of the feed, until the prune is repeated.
- A truncated response without `Content-Length` counted as the whole object, which callers copy, or replace as corrupt. An empty response counted as an empty listing.
- A failed read skipped the check of the application and limits. `tail --archive` then suggested `--trust-cluster-file`.
- `backup s3:bucket` and a URL in `archive_directory` named local paths.

**Unchanged.** `archive import` accepts another cluster's archive, as a restored cluster needs. Those ops keep their history ID:
the feed and a restore ignored them, a prune refused their backup, and `tail --archive` asked for a history. `bootstrap` refused a prefix that another cluster had used.

**Changed tests.** Those of the S3 stores, and of the checks of the archive, the scheduler, the show search and HTTP, are as strict as before.
So is the simulator: its smaller `UndoLogLimit` changes no assertion, and half of its transfers still address seats.
`TimeoutStopSec=30` corrects the shipped unit, whose timeout was below the sum of the stop's own timeouts. An isolated replica stops in 17.7 s, as before.
