# Beside a sold seat, a second whole release frees nothing (N-rules-4, open)

**Found by** a model-run test of the fixes of ticketing and HTTP.

**Symptom.** The second release got `operation_id_required`. With the advised ID it was a cancellation, which freed nothing and ended the order.

**Cause.** An operation ID both identifies a whole release and makes it a cancellation, which a sold seat rejects since
[6407](6407-cancellation-beside-a-sale.md).

**Change.** The messages of the CLI and the HTTP API, and the manual, now say to name the seats
(`TestSecondReleaseBesideASaleAdvisesToNameTheSeats`). That is no fix: `TestKnownBugSecondWholeReleaseBesideASaleFreesNothing` shows the rest.

| Option, by reading only | Obstacle |
| --- | --- |
| A flag for a release that is no cancellation | All eight bits are defined, and the protocol promises to ignore those that an operation does not use. |
| A new operation, or a reserved byte | It would work, and needs the protocol, the scopes, the checkers and four clients. |
| Free the held seats in the rejection | Clients report a rejection as not applied. |
| Undo 6407 | That bug was worse: it voided the payment of sold seats. |
