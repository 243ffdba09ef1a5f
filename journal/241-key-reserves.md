# 241: Reserves instead of key eviction

## Problem

On 2924e55 the overflow ring evicted its oldest keys, so that a full table refused no confirm. 260,000 large keyed requests
that changed no seat emptied it in 101 s. A retry then paused a reopened sale, and another sold a purchase that had been rejected.

## Decision

No key is evicted, so a full table must refuse. The question is whom.

| Option | Verdict |
| --- | --- |
| One reserve for everything except holds | Rejected purchases in a sell-out, or keyed releases, fill it and block confirms. |
| Thresholds per class on one total | Above about 30,000 confirms/s, every lower class is refused although it uses nothing. |
| **One ring per class** | Classes cannot affect each other. A lookup skips empty rings, so unused reserves cost no cache miss. |

Rejections are the cheapest flood, and their class is known only after execution. But a request without a success has no
effect, so it can still be refused then: if its results have no space, they are withheld (`unrecorded`, 503). The caller never
sees a rejection that a retry could contradict.

Not storing the keys of read-only requests was tried and removed. The HTTP API sends none, and the simulator rightly reported
them as applied twice.

## Size

100,000 HTTP writes/s have at most 50,000 confirms/s, because each needs a hold. A one-event key takes 64 bytes for 661 s:
2,017 MiB. The default of `idempotency_key_bytes` is part of the hash that identifies a data directory, so it stays at
256 MiB, and the reserve for confirms and refunds has 2 GiB. Together they hold 57,100 per second. The reserve is address
space until the main ring is full.

The limits on rejections count expired keys until they are cleared, so an idle primary now logs empty prepares to clear them.

## Tests

On 2924e55, `TestFloodNeitherEvictsKeysNorBlocksSalesOrAdministration` failed for four of its seven floods: the retry of the
pause was `applied` instead of `duplicate`.

`TestDefaultLimitsKeepTheKeysOf50000ConfirmsPerSecond` runs 15 minutes of logged time at a twentieth of the rate and the sizes.
It passed once at full size too.
`BenchmarkHTTPSale` offers the real load. At a load average of 44 to 68 on 32 cores it reached 58,000 and 69,000 writes/s with nothing refused. The
gateways took 117 to 152 µs of CPU per write, so 100,000 writes/s need at least 12 cores of gateways. Their profile is flat: 26% in
system calls, 31% in the handlers with their JSON, and most of the rest in `net/http`.
