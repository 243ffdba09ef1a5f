# Packing policy and overload at the gateway

**Problem.** A fill timer delays a lone request, and no packing overloads the primary with messages. The starting design sends a pack whenever fewer than *depth* packs are unanswered.

## Depth alone is not enough

With a plain depth, the free slots go to tiny consecutive packs and the gateway then waits a whole round trip. So packs are also paced: one per smoothed round trip / depth, at least 250 µs apart, and at once if none is unanswered.

The gateway core with a simulated primary that answers in 500 µs steps; 30,000 Poisson requests/s. The figures are the time that a request waits for its pack to leave.

| Depth | Paced | 1 ms round trip: p50 / p99 µs, packs/s | 10 ms round trip: p50 / p99 µs, packs/s |
| --- | --- | --- | --- |
| 1 | no | 490 / 980, 1,000 | 4,990 / 9,900, 100 |
| 2 | no | 280 / 930, 2,000 | 4,950 / 9,860, 200 |
| 8 | no | 130 / 430, 7,944 | 4,140 / 9,070, 800 |
| 2 | yes | 250 / 490, 2,000 | 2,510 / 6,170, 200 |
| 4 | yes | 140 / 400, 3,334 | 1,250 / 4,040, 400 |
| **8** | **yes** | 120 / 240, 4,000 | 630 / 2,060, 800 |
| 32 | yes | 120 / 240, 4,000 | 150 / 310, 3,126 |

At 10 ms, unpaced depth 8 is hardly better than depth 1; pacing cuts its median wait 6.6 times with the same number of packs. Depth 32 waits less still, but multiplies the primary's message rate by four for every loop of every gateway. It is worth trying with few gateways on a slow network.

## Against a timer and against no packing

Real cluster, 6,000 clients with one request in flight, one run each on a loaded machine, so only the medians and the CPU times mean anything. Cells: p50 in ms / CPU µs per request of three replicas.

| `--set gateway.…` | 50/s | 5,000/s | 100,000/s |
| --- | --- | --- | --- |
| `pipeline_depth=1` | 1.85 | 2.46 / 246 | 4.19 / 21.8 |
| `pipeline_depth=2` | 1.85 | 1.77 / 303 | 12.7 (disturbed) / 17.7 |
| `pipeline_depth=8` | 1.81 | 1.52 / 419 | 3.19 / 25.1 |
| `fill_delay=20ms` | 21.3 | 12.9 / 159 | 15.8 / 13.4 |
| `max_pack_batch_count=1` | 1.88 | 1.29 / 445 | 20.4 / 21.5 |

The timer saves replica CPU time and costs 11 to 20 ms at every rate. One request per pack is as good until the message rate saturates something. It is not one request per prepare: the primary still merges packs.

## Overload: pause, do not refuse

A refused request has been read and must be sent again, so refusals spend the binding resource on work that is thrown away. A full queue instead stops reading and gives the waiting clients turns of 16 KiB. The gateway therefore never sends the protocol's refusal frame. In `overload.json` no client went unserved, and gateway CPU time fell from 8.4 to 2.8 µs per request, because each read then returns many requests.

A client is paused when its socket is full, not when its buffered replies exceed a size: 64 replies of 2 KiB from one result pack must not look like a client that does not read.

## A resend that was not harmless

Packs are resent without limit, but an idempotency key is remembered for a limited time. After a long partition a keyed request could have been applied twice. A pack older than five minutes is rebuilt with a batch without effect at the index of each keyed request.
