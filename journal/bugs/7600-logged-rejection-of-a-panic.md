# 7600: The logged rejection of a request that panics (K31, open)

**Found by** a model-run trial of the library. Entry 802 has the cause, and proposed this attempt.

**Attempt.** The commit "Try the logged rejection of a request that panics" added a system op that names a prepare's checksum and a batch. A replay
first reads those ops, and skips the batches. After a panic, the prototype logged such an op and replayed from the start. It ran on
`replay.State`, without the vote of a majority. Its machine adds each amount to an array, and panics after that write once the sum reaches 100.
Ops 1 to 8 each had valid requests and one amount of 200, and ops 9 to 16 became the rejections.

| Replay | Original build | Corrected build |
| --- | --- | --- |
| To op 16 | Sum 10, which is right, after 9 replays | 10 |
| To op 9 | Panics | 1,410 |
| To op 8 | Panics | 1,610 |

**Why it was removed.**

- The state after an op comes to depend on later ops. A log that ends between a request and its rejection replays to the effect that the client was
  denied. `restore --to-op`, an archive without its last file and a forced quorum produce such logs. Nothing in the shorter log shows
  that a rejection follows, so they could not even refuse. The prototype turned an outage into a wrong answer.
- All readers of the log execute it as a stream. Each would need to look ahead without a bound, because ops commit before they execute.
- Each panic costs a reload of the checkpoint on every replica, and hides the next one. One client can still keep the cluster down.

**Left to try.** Refuse to end a history at an op that no logged digest covers, unless the operator accepts that. It changes every restore and fork of a
library, and the rejection still needs a reply status, in the reply cache and the key table too.

**Test.** `TestKnownBugPanicOfAnEventIsNotConfinedToItsRequest`.
