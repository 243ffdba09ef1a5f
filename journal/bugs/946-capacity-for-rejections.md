# 946: Rejected holds had 128 MiB of keys, whatever the limit

In a model-run check of [824](824-rejection-flood.md) with `idempotency_key_bytes = 4GiB`, 5,873 of 70,400 rejected requests got 503, and the cluster was degraded. 2c04144 refused none.

**Cause.** Rejections lost their half of the main ring, and their reserve has a fixed size.

**Fix.** From rules version 3, further rejections have a ring of half the configured limit.

**Open.** `raise-limit` does not enlarge it: `TestKnownBugRaisedKeyLimitAddsNoCapacityForRejections`. An attempt with one ring per raise reserved 2 GiB, and failed `TestReplicaRunsInTheAddressSpaceOfTheEarlierRelease`. 824 stays, because refusing holds that would succeed is worse.

**Cost.** Three new arrays: by default 136 MiB of address space, and of memory once they are used.

**Tests.** `TestCapacityForRejectionsFollowsKeyTableBytes` fails without the fix. A rerun had no 503, and the case of 824 still passes.
