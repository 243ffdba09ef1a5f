# 245: Confirms in an overload

## Problem

Every queue was first in, first out. In an overload a confirm waited behind new holds until its own seats had expired, after the
customer had paid.

The long queues are in the clients. A gateway serves its connections in turn, and its queue has 4 MiB. But a Go client had 1,024 queued
calls and any number of blocked callers, and a TypeScript client 16,384 calls, beyond which it refused confirms too.

## Decision

A request is urgent if it confirms or extends, and begins no hold. A purchase is not: it has no seats to lose.

| Queue | Change | Why not the others |
| --- | --- | --- |
| Go client | Urgent calls have their own slots, and overtake queued blocking calls. | Blocking calls of other goroutines are concurrent, so no order is lost. `SubmitAsync` promises its order and is never overtaken. |
| TypeScript client | Urgent calls have twice the limit. After 1 s, the holds and reads before one fail with `queue_full`. | Every call is asynchronous and ordered, so none may overtake. A gap in service counts at most 250 ms, so an outage fails nothing. |
| HTTP | Urgent requests have twice the budget, and heavy ones wait 10 s instead of 2. | The budget already bounds the wait, so only the refusals mattered. |
| Gateway and primary | None | A session's requests apply in order, so a confirm that overtook there would get `gap`. |

So a confirm still waits for the 64 requests that its session has in flight.

## Measurement

One Go client began 1,500 carts per second for 8 s, against a gateway that served 1,000 requests per second. One run each:

| | p99 of a confirm |
| --- | --- |
| 2924e55 | 9.4 s |
| Now | 71 ms, which is one window |

In TypeScript's test with simulated time, a confirm behind 16,000 holds at 640 requests per second waits at most 1.2 s, where the queue takes 25 s.
