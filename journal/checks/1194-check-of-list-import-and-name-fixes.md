# 1194: A check of the fixes of lists, imports, names and expired holds

A model-run test by a reader who did not write them covered entries 652, 735, 737, 738, 747, 1101 and 1120 to 1128. It found 1190 to 1193.

These ran on real processes without a find:

- Keyed imports: retries on another node, after the show's deletion and after killing all replicas. Of 450 concurrent ones, 196
  succeeded, each retry repeated its report, and no seat stayed blocked.
- An import across an upgrade; server-sent events without a majority; eight commands with three values of `PACKLOG_ADDRESSES`.
- 2,697,088 expired seats with 600,000 `tickets`. New holds got `state_full`, and `status` named the table. Confirms, extends, transfers
  and refunds worked, and the expired holds got `hold_expired`, also after a restart.
- `workloads/stadium.json` at 40,000 requests/s for 80 s had no violation. It missed both latency criteria on four shared cores.
- Holds beside up to four clients that paged through 1,000,000 tickets had a p99 of 5 to 14 ms, and 5 to 10 ms without them. With
  2c04144 it was 4 to 7 ms in both cases. The machine was busy, and there was one selling client.

Entries 1121, 1124 and 1126 to 1128 were only read.

| Changed test | Verdict |
| --- | --- |
| `TestClusterLimitsRejectWithoutEffect` | As strict. It is unchanged under rules version 2. Under version 3 its timing had asserted the bug. |
| `TestExpiredHoldsBeyondTheirLimitCountAsTickets` | The correction is right: one of the 4 tickets is sold. |
| The corruption "change without a majority" | As strict. It must still cause a violation of the same check, which is unchanged. |
| The callers of `ReportConsumer` | They only have another argument. |
| The former known bugs of 735, 737, 738, 747 and 1128 | Each asserts the right behavior in its case. |
| `TestKnownBugLookupCommandReadsALargeShowInParts` | Its replacement is as strict, but the open part of 652 had no test. It now has one. |

The proofs of 1120 and 1123 hold. That of 1120 covers the HTTP API, and the entry names a fix left to try for the command. That of 1123
presumes that imports stay available during an upgrade.
