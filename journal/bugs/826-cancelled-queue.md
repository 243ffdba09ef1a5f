# 826: Cancelling a large queue took quadratic time

In a model-run test of the clients, `Close` took 15 to 20 s after 250,000 calls were cancelled.

**Cause.** Each cancellation searched and shifted the queue.

**Fix.** A cancelled call stays until it is first, or until half of the queue is cancelled.

**Cost.** The queue holds up to twice as many pointers.

**Tests.** `TestCancellationsTakeLinearTime` fails without the fix. In a rerun `Close` took 0.7 s.
