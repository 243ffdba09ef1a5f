# 8302: An abandoned hold applies after the release of its seats (open)

Found by a model-run reading of the manual ([7406](7406-late-redeliveries.md)). [7017](../checks/7017-check-of-the-arguments.md) named a fix.

**Effect.** An HTTP caller without a fence gives up a hold and releases its seats. The release gets `reservation_not_found`, and the delayed hold then takes them until it expires.

**Cause.** A release that finds nothing leaves no record.

**Attempt (0f5b995c, since undone).** A release that got `reservation_not_found` or `not_owner` ended the holds of its seats. That ended the example, but a model-run test then found four wrong answers in plain use:

- After a rejected hold and its cleanup, the release of the reservation's first real hold got `operation_id_required`, and the seats stayed held.
- The HTTP node's dry run of a refused release ended holds, also of a seat beyond an aisle.
- A release of several listed seats ended only the first one's holds.
- Another channel's rejected release ended the owner's holds.

Each has a repair, but the rule itself refuses every caller of 0.5 that releases after a rejected hold and then tries the same seats again. The two callers send equal requests.
That is worse than a hold which expires by itself, and which a fence, each client or a cancellation prevents.

**Second attempt (commit "End the holds that a whole release has overtaken", since undone).** [8700](../checks/8700-check-of-the-later-arguments.md) proposed it for `release_reservation` alone. An unlinked one that found no
reservation ended the holds with its `attempt`. That ended the example with a whole release, but not the test of that time, whose release names a seat.
It refuses this caller, which 0.5 serves because "a rejected call leaves no record". Both builds ran it on real processes:

| Call | 0.5 | Attempt |
| --- | --- | --- |
| `packlog hold` of a taken seat | `seat_held` | `seat_held` |
| `packlog release` of the reservation, as a cleanup | `reservation_not_found` | `reservation_not_found` |
| `packlog hold` of another seat | `ok` | `reservation_ended` |

A whole release names no seat, so it refuses more than the first attempt did. No narrower rule on the events helps: a caller that empties its order before each hold sends the same two
requests, in the order in which the cluster logs the abandoned pair.

**Tests.** `TestKnownBugAbandonedWriteWithoutAFenceAppliesAfterALaterOne` has both releases. `TestReleaseThatFindsNothingEndsNoLaterHold` is that caller, and fails with the second attempt.
