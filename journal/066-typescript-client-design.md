# 066: The TypeScript client's hash, queue and writes

All figures are from Node 20 on a shared machine with a load average of 30 to 50.

## Hash

Node has no XXH3. Nanoseconds per hash, three alternating runs:

| Bytes | hash-wasm 4.13 (binary digest) | @node-rs/xxhash 1.7 |
|---|---|---|
| 32 | 370 to 504 | 207 to 224 |
| 128 | 389 to 456 | 293 to 302 |
| 2,048 | 864 to 907 | 1,440 to 1,496 |
| 8,192 | 2,237 to 2,270 | 5,251 to 5,277 |

The native addon wins only on small inputs, by under 1 µs per reply, and needs a binary per platform. The client uses
hash-wasm. Its compilation is asynchronous, so a client comes from an asynchronous factory and not from a constructor.

## Queue

- A sequence is assigned at the first transmission. A request that times out in the queue then leaves no gap, and is
  provably not applied.
- A full queue is an error. The Go client blocks, but a waiting promise is only another unbounded queue.
- The queue is a `Set`, for removal at a timeout. Finding its first element skips deleted slots: a flush takes 0.2 µs
  with no backlog and 4 µs with 16,384 requests. That is once per write, so a linked list was not built.
- All requests with one `AbortSignal` share one listener, since Node warns above 10.
- Frames leave in one write per event loop iteration.

## Cost

| Step, µs | 1 event | 64 events |
|---|---|---|
| Validate and encode | 1.1 to 2.2 | 25 to 47 |
| Verify the checksum | 3.4 to 4.6 | 3.7 to 4.3 |
| Decode | 0.3 to 0.9 | 6.6 to 8.6 |
| Whole benchmark process, 64 callers | 14 to 21 | 112 to 132 |

One-event requests are limited by 64 per round trip, at about the Go client's rate. Large requests are limited by the
CPU, at under half of the Go client's rate; IDs as hexadecimal strings cost encoding time, and were kept because callers
store and compare them that way. The client is not on the main job's path and was not tuned further.

## Surprises

- A dependency of ESLint ships a Go package, which `go test ./...` and the linter picked up after `npm ci`. `go.mod`
  now has `ignore node_modules`.
- ESLint 10 has dependencies that require Node 22, so the package uses ESLint 9.
