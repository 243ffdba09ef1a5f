# 621: One request stalled the cluster for seconds

A model-run test of the ticket rules found it. After 500,000 exchanges of one reservation, a request of confirmations took
3.6 s.

**Cause.** Each exchange added another tombstone of the zero ID, and a lookup computed one SHA-256 for each.

**Fix.** The zero ID is recorded once, and a lookup hashes its arguments once. Duplicates from before the upgrade stay, and
are still walked.

**Cost.** The first part needs rules version 3.

**Evidence.** `TestExchangesRecordTheZeroIDOnce` failed before. On three replicas the other client's holds now took at most
24 ms.
