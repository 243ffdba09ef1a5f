# 2280: Checks of a whole tour

**Problem.** [Entry 2130](2130-tour-workloads.md) left out holds in a show, HTTP clients and a show's counts. It accepted any seat of a map that had changed
within 2 s, which in a hot show is most of them.

| Subject | Choice | Rejected, and why |
| --- | --- | --- |
| Maps and counts | Replay past the read, then undo the show's changes until the model equals it or is over 1 s old. A mixture of two states fails. | The body's `sequence`: the replay would have to trail by a second, and would trust that field. |
| Hold in a show | The checker's own search gives the status and the seats. It caches rejections by level and quantity. | Only adjacency and the level: a false `sold_out` would pass. That check remains for a show with an unknown outcome. |
| HTTP retries | A key on every write, so a retry has the first result and its position. | No keys: each lost response would be an unknown outcome, which ends the exact checks of its show. |
| Gaps in the positions, with HTTP clients | Counted, and no violation. | A budget for the client's own retries (built): gateways also resend lookups and log some for labels, which gave 88,025 false violations. |
| HTTP timeout | 11 s, just above the node's. | 2 s: in an overload the generator spent a third of its time in handshakes. |
| Direct packs | The same clients, history and checks, with a packer in place of the connections. | The gateway's `Submit`: it allocates for each request, and chooses the sessions. |
| Generator lag | It fails a run that bounds a latency. | Failing every run: one without such a bound claims nothing about time, and must pass on a busy workstation. |

With 5 replicas, 6 gateways and HTTP clients at 80,000 requests/s, the faults of `tour_faults.json` left no violation among 1,610,890 requests, 688,065 searches,
202 maps and 202 counts. Three remote workers against a running cluster with an archive also had none.
