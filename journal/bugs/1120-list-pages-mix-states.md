# 1120: One page of a list mixed several states

Found by a model-run test of the clients and the HTTP API. While a sold seat moved between two reservations, a complete one-page
list had it 0 or 2 times. With more than 64 shows, `GET /v1/shows` showed half of a chain.

**Cause.** A page of reservations took several scan steps with prepares between them. A page of shows took several requests.

**Fix.** A page of reservations is one step, with the work budget of a request. A page of shows uses `readConsistently`, and so does
`packlog list shows`, with the limits of [652](652-torn-show-reads.md).

**Cost.** A step has 9 times its former budget, and delays the execution of the answering replica for that long. With 1.8 times the
final budget, steps took 13 to 21 ms on a busy machine. Large tables take more pages. More than 64 shows take further commits and a
state read.

**Tests.** `TestReservationPageIsReadFromOneState`, `TestShowPageIsReadFromOneState` and `TestListOfShowsIsReadFromOneState` failed
before the fix. On real processes, the original cases had no wrong answer in 577 and 330 responses.

**Joined pages.** A transfer between two pages omitted or repeated its seat in `packlog list` and the TypeScript iterators. They now
read a snapshot ([1251](1251-list-fails-during-steady-transfers.md)).

## Why it stays open

A caller that starts with the empty cursor still misses the seat (`TestKnownBugTransferBetweenTwoPagesOmitsASeat`), and no fix is
possible. Page 1 returns reservation A, and a transfer from B to A is then acknowledged. Page 2 must reflect that write, so B lacks
the seat, and it must not list A again. No page keeps both promises and has the seat.
