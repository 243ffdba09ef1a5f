# 2380: An independent check of the promises

**No run on real processes lost a request or gave a wrong answer.**

Beyond [entry 2140](2140-check-of-the-promises.md), `test/promises` now checks `hold_in_show` against its own search, cached counts, labels, lists,
refusals by rate and scope, the names in each change, backups, and a restore from a shared store.

| Run on ce7dd9f6, the last product commit | Replicas | Faults | Acknowledged requests |
| --- | --- | --- | --- |
| Ticketing with TLS | 3; 5 | 42; 32 | 101,093; 98,243 |
| Ticketing | 6 | 15 | 45,892 |
| Event log: with TLS; without | 3; 5 | 24; 21 | 53,509; 64,001 |

Each ended with a restore. Together they had 14 rollbacks, 182 backups, 5,941 refusals by scope and 8,643 by rate. Earlier runs had 170 faults.
`tour_faults.json` at 4,000 requests/s passed its seven checks on 282,458 requests, and failed only its bound on the generator's lag. A second seed passed six
before a timeout ended it, and missed four criteria on an overloaded machine. `--random-faults` was also ended early, and has no result.

**A regression in throughput.** Varying delays held the gateway's window at its minimum. With link delays of 0 to 150 ms, a light load got 4,616
acknowledgements instead of the 8,147 before the scheduler. With a least rate per loop it gets 8,667. Each figure is one run on a loaded machine.
A least rate per credential was rejected, because many credentials could then sustain an overload. The fix is not benchmarked under a flood.

**Timeouts.** `status` now calls an overload degraded, so waits for a healthy cluster could time out in a flood. They accept that one problem under load, and
require full health after it. `TestFiveReplicasWithTLS` also timed out under the race detector at a load average of 500, before the fix above. It passed once after it; the cause is not proven.

**Changed tests.** 859b039c is stricter. 66bd249c is as strict: it names a scope that is no longer the default, and keeps every assertion.

Not checked: forced quorums, wrong clocks, upgrades, pruning, several or failing stores, other limits and scopes, allocations, the TypeScript client,
separate machines, and the brief's full load.

## Review of the harness changes

An independent review found three weaker checks, and all are strict again: a 403 for a repeated key fails, the wait for a healthy cluster accepts an overload
only during a flood, and the credential of an expiry must be that of an earlier hold that found its reservation empty. The added load was halved after timeouts
with the race detector, before the window's least rate was fixed, and is back at its full rate.

The check of a cached read's sequence looked only at the two requests next to its offset. If their outcomes were unknown, it checked nothing, so the test that
corrupts a sequence failed in some runs. It now takes the nearest requests that have results.
