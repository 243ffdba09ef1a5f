# 4111: Fewer allocations per HTTP call

**Problem.** A labelled write [misses its 30 µs](3062-http-cpu.md). It took 48 allocations of 3.8 KB in all, and HTTP causes half of the gateways' garbage in a tour.

1. The handler keeps label buffers on the stack, pools the decoded event, and parses an ID in place. A request without alternatives is no longer copied.
2. The parser of entry 3062 replaces `http.ReadRequest` after all, because its allocations count too. It refuses folded headers, as RFC 9112 permits.
   Every edit of ten sample requests, and 1.9 million fuzzed inputs, parse as with `net/http`.

Together they leave 28 allocations of 3.0 KB, and 14 for a seat map. `BenchmarkHTTPCPU`, stadium, three alternating rounds, in gateway µs:

| | Before | 1 | 1 and 2 |
| --- | --- | --- | --- |
| Write, at a high priority on a shared machine | 46.3, 43.1, 46.7 | 44.4, 43.5, 44.2 | 42.7, 43.1, 42.2 |
| Write, on an idle machine | 55.3, 51.3, 54.4 | | 51.6, 48.5, 47.2 |
| Counts, there | 38.5, 34.1, 30.4 | | 32.4, 32.2, 31.4 |
| Map, there | 33.6, 31.6, 33.6 | | 28.3, 30.9, 27.3 |

Each change gains about 3% on the shared machine, and both 9% on the idle one. **Writes miss their target, and on this host reads miss theirs too.**
The code of the first column took 31 to 40 µs in entry 3062, so the host still matters more than any change.

The timed builds also had an own context type for the caller, which was meant to save one allocation. It added seven, because the `Value` method of
`context.WithoutCancel` allocates when another package's context calls it. It is removed, and the result was not timed again.

## Not done

- Reusing the request and its header map would save about 1 KB. A library's handler may keep both, as `http.TimeoutHandler` does.
- The read that fails with `EAGAIN` is about 3%. Go's poller discards the readiness before each read, so omitting that read loses wake-ups.
