# 10122: The default start of a subscription omits no change

**Problem.** With a retention of 2 MiB and no archive, `packlog tail` printed under a tenth of 38,400 sales and exited with 0. The HTTP streams, the Go, Python and TypeScript clients and
`tail --archive` had the same default, `oldest`. The sink starts at op 1 and records what it lacks.

| Option | Against |
| --- | --- |
| A warning | A library and an HTTP stream have no place for one. |
| Fail only if the log has recycled without an archive | The first store makes those ops an accepted loss by itself. And whoever prunes is not whoever sums the sales. |
| Make `oldest` fail, and add a name for the old meaning | It breaks every caller that has chosen `oldest`. |
| **A new default, `first`. `oldest` keeps its meaning.** | A consumer without an offset must name `oldest` on a pruned or restored cluster. |

**Decision.** The last. The check is in `logclient`, after the start is resolved, so it works with replicas of 0.6 and serves every interface. It accepts a later start if a replica knows that
the ops before it had no change. The Python and TypeScript clients omit `from` for `first`, so a node of 0.6 still serves them, without the check.

**Cost.** 19 tests on real processes read a pruned or restored log from the default start, and now name `oldest`.
