# 7000: Credentials in turn exhausted the idempotency keys (K59)

Found by a model-run audit. 6513 has the earlier verdict.

**Effect.** Each flooding credential may take half of the free pool. In a small table the 16th got no key, and by calculation the 32nd with the defaults.

**Fix.** From rules version 5, each credential can have 4 KiB whatever the others use. That space is in the part of the pool that is reserved for raises of the limit,
so no array changes its length. 196,608 accounts need at most 768 MiB, which that part has until the limit is within 256 MiB of its ceiling.

| Option that lost | Why |
| --- | --- |
| A share that falls with the square of the free space | By calculation it lasts for 2,000 floods, and guarantees nothing. |
| A share of 1/n for n accounts | Beside 100,000 kiosks, an honest web shop would get 3 KB instead of 256 MiB. |
| A larger pool | The length of its page table is part of the stored format. |

**Test.** `TestEachCredentialHasKeysAfterTheFloodsOfAllOthers`, with both rules versions. Its table is raisable, as every node's is.

**Cost.** Up to 4 KiB more memory per credential during a flood.
