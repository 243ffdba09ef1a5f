# 7803: `tail --lost` omitted a replaced promotion (REFORK1)

**Found by** a model-run test of journal 7105.

**Symptom.** West was promoted and lost, and east was promoted. The command printed nothing and exited with 0.

**Cause.** It knew only the ancestors and the histories of the replicas that answered.

**Fix.** It fails while most of a region is silent. And the record keeps the last 64 histories that a fork has replaced without continuing them,
each of which the list must account for.

**Remains.** If west returns empty and the record lacks its history, nothing shows that it existed. [8101](8101-lost-list-without-a-record.md) stores more in the
`ForkRecord`.

**Test.** `TestLostListFailsWithoutTheReplicasOfAReplacedPromotion`.

**Cost.** Exit code 1 while a standby region is down, and after a pending fork was given up, even if it never served.
