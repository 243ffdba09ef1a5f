# 5040: An independent check of the late changes

It covers entries [4050](../4050-tail-of-the-tour.md), [4070](../4070-prepares-paced-by-execution.md), [4090](../4090-returning-replicas.md),
[4111](../4111-http-allocations.md) and [4130](../4130-a-cluster-deletes-only-its-history.md). Temporary patches forced the rare paths.

| Subject | Method | Result |
| --- | --- | --- |
| The HTTP parser | Its fuzz target for 1.8 million inputs, and 50,000 pipelined, split requests to this server and to net/http | No request that both accept differs. This server also refuses folded headers, bare LFs after the last chunk, and an empty `Host`. It accepts an absolute URL without `Host`. |
| Reused buffers | 147,000 holds with labels and four scoped credentials, on a gateway with the race detector: pipelined, chunked, with `Expect`, as HTTP/1.0, and through HAProxy's shared connections from HTTP/1.1 and HTTP/2 | Each response and each change had its own request's ID, labels and credential. No data race. |
| The shared deadline | That load and 64 binary clients during pauses of 7.5 to 16 s, a promise check with 10 such outages, and 6,000 simulator seeds with HTTP timeouts of 2 to 3 s | *Not applied* was always true, and no write was logged after its 504. In the pauses no binary request failed, applied twice or changed its order. |
| Paced prepares, and the checkpoint for a returning replica | A promise check with 2 ms added to each apply job and a `ReplayTime` of 1 ms, and 4,500 of those seeds | 55 faults and 387,000 acknowledged requests without a violation. 135 such checkpoints there, and 10,000 in the simulator. |
| A rehearsal in the real store | Both applications, with a retention of 1 s and `prune-archive`. Then the earlier history was deleted by hand, and the rest restored. | No object of the original changed. |

## Findings

1. **`tail --archive` printed a rehearsal's changes as the original's.** It followed the chain of histories whatever the cluster file, and omitted those
   before a prune. So it printed none of the original's changes, and exited with 0, also with `--expect-through`. It now needs an offset if the chain
   continues beyond the cluster file's cluster. Fixed.
2. **The shared deadline slows the recovery of binary clients from an outage of 8 to 30 s.** An expired request gets `busy`, after which its client resends its
   window one request at a time. On a heavily overloaded machine, the last reply came 2.0 to 3.5 s after four pauses of 9.5 or 12 s, against 0.2 s with separate packs.
   Answering `gap` would keep the pipeline, but was not tried.
3. With its default seed, `TestAcknowledgedDataSurvivesStoreFaults` prunes by age before any earlier history exists. So neither its old nor its new assertion
   about those has an effect. `TestRehearsalDeletesNothingOfTheOriginal` does fail if the deletion is put back.
4. Like net/http, the server keeps a connection open after `Transfer-Encoding` in HTTP/1.0 or beside `Content-Length`, where RFC 9112 demands a close.
