# 6510: One credential's lists starved all other reads (X1)

**Found by** a model-run stress test. With lists on 2,500 connections, another credential's reads took 10 s, and `status` was healthy.

**Cause.** All uncached reads of a node waited in one FIFO queue for two slots, without a bound or a report.

**Fix.** A credential has at most as many reads in that queue as there are slots. Its others wait apart, count toward an overload, and get 503
after 2 s. They are not refused behind a stalled replica, whose timeout is 3 s. The slowest read of the other credential then took 0.07 s.

**Tests.** `TestReadsOfOneCredentialDelayOnlyItself`, `TestReadsBehindAStalledReplicaAreNotRefused`.

**Cost.** A burst of reads that needs over 2 s is partly refused.
