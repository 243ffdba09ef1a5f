# 9304: An intact majority answered nothing after two memory faults

**Found by** seed 17630558 of `ticketing-diverging` at 62ef9404.

**Effect.** Of five replicas, one was down, one damaged, and one had restarted after a damage. The three intact ones served no request for 30 s, when the run ended.

**Cause.** The damaged hashes made a majority impossible at one checkpoint. At the next, two intact replicas agreed, and the third had skipped both while it wrote an earlier one.
The primary logged a further checkpoint only for a peer that had a hash at the checkpoint of the disagreement.

**Fix.** It does so for every live voter that lacks the latest checkpoint.

**Test.** `TestComparisonIsRepeatedForAPeerWithoutAHash`. The seed passes.

**Cost.** Further checkpoints at doubling intervals, only while the primary answers no request.
