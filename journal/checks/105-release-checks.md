# 105: The release checks

| Check | Commit | Result |
| --- | --- | --- |
| Simulator, seeds 1,000,000 to 1,099,999 | ea330c5 | No failure. 3.5 million view changes, 74,000 truncations, 16.7 million repaired prepares, 187,000 state transfers, 995,000 recoveries. |
| `test/promises`, 4 minutes each with 3 to 6 replicas, two of them with TLS | ea330c5 | No violation in 447 faults and 1.8 million acknowledged requests |
| `bench --random-faults`, 8 minutes each with 3 to 6 replicas at 10,000 requests/s (plain, TLS, UDP, fan-out) | b751fe3, 06af5ba | No violation; 228 view changes; everything acknowledged |
| All 32 fuzz targets, 10 minutes each | b751fe3 | No failing input. Two ended with `context deadline exceeded` at the time limit itself. |
| `go test -race ./...` | 06af5ba | Passed |
| `go test ./...` on 2 cores | ea330c5 | Passed in 3 minutes |
| Real power loss on each of 3 replicas and then on all, at 100,000 and twice at 200,000 requests/s | 49c7455, ea330c5 | No violation of the five checks. Stalls of about 0.3 s, and 2.9 to 3.7 s for all. |
| `test/promises -cluster` beside those runs | ea330c5 | No violation at 100,000 requests/s. **No verdict at 200,000**: see below. |

## The promise check that did not finish

The checker reads the whole change feed four or five times at once. At 200,000 requests/s each stream is 42 MB/s, and
4 GiB of retention keep 24 s of it. Twice its main consumer got `ErrOffsetNotRetained`, and the check could not go on.

The first time, the consumer's position was close to the op of the total power loss. Reading the client showed that a
stream's dead connection could go unnoticed until Go's default keep-alive, 15 s, so streams now probe every second
(ea330c5). That was not shown to be the cause. The repeat with the same load failed again, and the sockets' byte counts
showed a consumer that received about 22 MB/s and fell behind steadily. The error is the documented one and no change
was skipped, but the feed has not been checked under power loss above 100,000 requests/s.

With those consumers and their replays a replica's RSS reached 2.6 GiB, above the 2 GiB that holds without them.

## A change to the simulator

Commit 6f3e3d4 makes the simulated operator repeat `--trust-disk` after a restart. It was reviewed by a model that did not
write it: only a replica that the operator has already vouched for is trusted again, and no check, timeout or seed changed.
