# 104: The code against what it relies on

This review was model-run, by a reviewer that had written none of the code. It read storage, transport, datagram, server,
gateway, wire, multibatch, session, executor, inventory, statestore, feed, backup, httpapi and credentials against the
behavior of Linux and of Go's standard library. Some points were looked up in man pages and Go's source; those about kernel
internals rest on the reviewer's knowledge. It did not review the consensus protocol, and arm64 was only compiled.

## Findings and fixes

| Assumption | What happens instead | Fix | Evidence |
| --- | --- | --- | --- |
| `/dev/shm` is memory | In a chroot or container it can be on the disk. A restored snapshot then brings an old watermark that verifies its old data directory, which can lose acknowledged requests. | `statfs` must report tmpfs or ramfs | `TestWatermarkNeedsAMemoryBackedDirectory`; three replicas with `/dev/shm` on ext4 |
| `/dev/shm` exists and has space | The replica did not start | It warns and runs without a watermark. Other errors still stop it: a watermark that it cannot raise might later verify an old disk. | Three replicas on a full tmpfs |
| One authentication per request suffices | A change stream is one endless request, so a revoked consumer kept receiving every sale | Each write checks the credential | `TestRevocationEndsAResponseInProgress`* |
| One queue of TLS handshakes per process is fair | A replica's links waited behind up to 4,096 client handshakes. With one slot that is an estimated 0.8 s, two to four times, against a dial timeout of 2 s. | One queue per listener, and one for dials | `TestBusyListenerDelaysNoOtherHandshake`* |
| Every message fits 16 MiB | The manifest of 16 to 32 GiB of state does not, so no replica could catch up. `[limits]` allows more. | 256 MiB; a gateway's link buffers at most 2 MiB | Arithmetic, in `TestLinkFrameHoldsTheManifestOfALargeState`; no transfer of that size was run |
| `bind` fails on a UDP port in use | With `SO_REUSEPORT` it joins the sockets of any process of the same user, and steering by index then selects wrong sockets | A probe binds without the option first | `TestDatagramPortInUseIsRefused`* |
| `connect` to a closed port fails | On a local ephemeral port it can connect to itself, and `TIME_WAIT` then keeps the server from starting | Detected and reset | `TestSelfConnectionFailsAndReleasesThePort`* |
| A readable file is writable | Restore and verify failed on a write-protected archive | Falls back to `O_RDONLY` | `TestFileWithoutWritePermissionIsReadable`* |
| Clients draw a secret | All clients that leave it zero shared one session | The hello is malformed | `TestHelloIsCheckedBeforeAnythingIsPacked` |
| `GOMAXPROCS` stays above the loop count | The runtime lowers it with the CPU limit until it is set once, and the loops then keep every processor. With one processor, 1,000 round trips exceeded 30 s in `TestRoundTripDoesNotAllocate`. | Each loop sets it, also to an unchanged value. That test undoes the `GOMAXPROCS(1)` of `AllocsPerRun` and keeps its assertion. | Go's source; no CPU limit was changed |
| `fdatasync` is not interrupted | fsync(2) lists `EINTR`, which counted as a failed sync | Retried | Not tested |
| An existing data directory is durable | Its creator may not have synced the parent | The parent is synced, if it is readable | Not tested |

\* Seen to fail before the fix. No fix touches the path of a request.

## Known and not fixed

- **A replica that moves to another machine and back.** The first machine keeps a watermark that its old data directory
  reaches, so the replica votes at once with an old disk. If the primary fails before it has caught up, acknowledged
  requests can be lost. Nothing local can detect this. An expiry time for the watermark would, but after it two killed
  processes would need an operator. `docs/reference/guarantees.md` lists the assumption, and the procedure deletes the old directory.
  Fixed later: [entry 110](../110-generations.md).
- **`EIO` on a read** of the log or the checkpoint at a start stops the replica instead of being repaired. Treating the block
  as zeros would make a synced last record look torn. btrfs and ZFS report corruption this way.
- **A hard descriptor limit below about 2,600** leaves a reserve that the HTTP, admin and peer listeners can exhaust. The
  replica then exits when it next opens a file, and loses nothing.
- **Hash flooding by a credential's holder.** The inventory's seed follows from the time of op 1, which a consumer can read,
  and session and key buckets are unkeyed SHA-256. Long chains slow execution. The same holder can simply fill the tables.
- **`crypto/tls` never updates a key.** A link passes the limit of RFC 8446 section 5.5 in half an hour at peak. After a year
  the distinguishing advantage is about 2^-30.

## Suspected and sound

- No event, batch or sequence was found that panics execution, by reading or with `FuzzExecuteLog`.
- `ReadTimeout` of `net/http` does not cancel a stream: the background read clears the deadline.
- `crypto/tls` keeps a connection usable after a temporary read error, also inside a record.
- Datagram nonces are distinct by direction and packet number under one key per connection. Data goes only to the host of
  the TCP handshake, and a reset is smaller than its cause.
- `RWF_DSYNC` covers only its own range, and no log record depends on an earlier unsynced write.
- A watermark that systemd's `RemoveIPC` deletes is absent at the next start, which is safe. Another user's file is refused.
- The AVX-512 kernels check F, VL and POPCNT, and their callers check all bounds.

## Fuzz targets

This lists the 32 pairs of package and target:

```sh
git grep -E '^func Fuzz' -- '*_test.go' | sed -E 's|^|./|; s|/[^/]*_test\.go:func | |; s|\(.*||'
```

Four were missing: `FuzzExecuteLog` (many prepares with full tables and restarts; `FuzzExecute` has one request),
`FuzzWatermark`, `FuzzLoadFiles` (credential and registry) and `FuzzRequestTarget` (HTTP paths and queries).

| Run, with one worker on a busy machine | Result |
| --- | --- |
| `FuzzExecuteLog`, 10 minutes | 216,525 logs, no failure |
| Each of the 32, 10 seconds | No failing input |

No other target had a 10-minute run on record at the time of this review.

Four of the short runs ended with `FAIL` and only `context deadline exceeded`, exactly at `-fuzztime` and without an input.
That matches a race in Go's fuzz coordinator, which compares the error of its context with that of a child that is not yet
canceled (`internal/fuzz/fuzz.go`). With `-fuzztime 100000x`, which has no deadline, all four passed. A real failure writes a
file to `testdata/fuzz`. Pass `-fuzzminimizetime 20x`: by default Go may spend a minute on each new input.
