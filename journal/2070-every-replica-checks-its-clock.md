# 2070: Every replica checks its clock against a majority

**Problem.** The clock faults of a minority could end holds early. [Entry 510](bugs/510-clock-faults-that-shorten-timeouts.md) knew the first two cases. The others
were found by reading, and then by a test that puts jumps between any two messages.

| Fault | Gain of logged time before |
| --- | --- |
| Jumps of the primary by 40 ms | 20 ms each, because a peer's lead was cut to 20 ms before the other peer had shown the same |
| A jump, or a fast clock, behind slow links | Up to 1 s each, or unbounded: such peers gave no sample |
| Two of five replicas jump together | The whole jump, because one peer could confirm it |
| A backup jumps during a view change, or while the others reboot | The whole jump, 200 s in the tests: only a primary checked its clock |

**Decision.** One mechanism replaces the rate correction and the confirmation by one estimate. Every replica samples the raw monotonic clocks of its peers, at any round
trip, and advances its time as far as a majority has. An interval of over 50 ms only makes it withhold its time until a majority has been sampled.

- A minority's lead is discarded only after it has outlasted a round trip to every sampled peer. A larger fixed bound, the attempt of entry 510, set the time
  back when a slow clock joined a bare majority.
- Slow samples count only if the others are no majority. Otherwise a peer with a long queue would vote with a fast primary.
- A peer that has rebooted is compared by its wall clock, and can only refute the unconfirmed interval.
- A forward correction stays limited to 20 ms, because it shortens the holds that began while the clock stood still.

**What failed.** The first version passed 3,000 seeds without delays. With delays of up to 130 ms each way, 8 of 100 seeds were late by 0.9 to 9 s. The causes:

- A jump was corrected twice: by the primary's time, and later by a sample whose round trip had hidden it.
- The lead of a peer that had yet to show a corrected jump was discarded, or was outvoting the correction.
- A new primary without an estimate ignored those behind slow links, and used a wall clock lead that the faulty primary had logged. That one was older.

**Cost.** After a pause, a primary of five waits for two peers instead of one, and behind slow links for a message instead of a timeout. If the only replica that
did not reboot was paused, and the others' wall clocks step back, that pause is lost and holds end late: it looks exactly like a jump.

**What remains.** An error below the round trip looks like a change of the delay, and a jump of up to 50 ms is logged until the next sample. Neither adds up within a view, but each view change can keep one. Removing
them would take a round trip before each prepare.

**Tests.** Those of `clock_minority_test.go`. `TestRandomJumpsOfAMinorityShortenNoTimeout` failed for 18 of 300 seeds before.
