# 441: Naming a determinism error

A nondeterministic state machine fails the simulator with "the state hash differs" or "the results differ", many ops after
the cause and without a hint. One that reads the wall clock in seconds would often pass, because a seed takes 0.2 s.

| Option | Verdict |
| --- | --- |
| Compare a second state machine during the run | It finds the op, but no cause, and misses a coarse clock. Not built. |
| Search results and arrays for values near the current time | Random 32-bit data matches too, and a comparison with `time.Now` leaves no value. Not built. |
| Wrap the state machine to intercept its calls | The wrapper would hide ten optional interfaces. Not built. |
| Replay the committed log with one condition changed at a time | Chosen. The condition that makes the difference is the cause. |

Each seed runs under the fake clock of `testing/synctest`. `time.Now` is then constant until the last replay advances it,
so a use of the wall clock is told apart from randomness exactly, at any resolution.

A passing seed costs seven replays, with a restart or a rollback at every 16th op. Only after a failure are there 24
replays under equal conditions, so that a rare map order is not blamed on a restart, and a reload at every op.

Map order, random numbers and package variables all differ under equal conditions, and Go has no way to fix the first.
The values of 24 further replays rank them: constant or monotonic values that never return to the first suggest shared
state, recurring ones a map, and distinct ones a random number. The message names the alternative.

`TestDeterminismErrorsAreNamed` has 15 faulty state machines, and seed 1 alone finds each.

## What went wrong

- A failed seed left the coroutine of a snapshot cursor blocked, which `synctest` reports as a deadlock. Every run now
  closes its cursors.
- The search for writes through `Get` first read the oracle's own arrays. After a panic in the middle of an op, those
  hold unsaved writes that are no error. It has its own replay now.
