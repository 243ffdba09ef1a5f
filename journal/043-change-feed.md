# 043: Change feed

Consumers need outcomes, expiries included, and the log holds only requests. The feed must not slow the main job
or exceed the disk bound, and must resume on any replica.

| Option | Problem |
| --- | --- |
| A ring in memory | About a second of history at peak, and none after a restart. |
| Derive changes from the log and a result bit per event | A confirmation, release or expiry reports the customer and user data of the state, not of the event. |
| Always record to disk | Changes take 50 bytes each after the packs' compression: 774 MB in a run whose log files took 1,345 MB. Every cluster would pay that, with or without a consumer, on a disk that three replicas share. |
| Record behind a configuration switch | `tail` fails until the switch is set and the cluster restarted, and then has no history. |
| Replay the log on a second state for each consumer | Free without consumers, but each costs a core and up to 1 GiB. It reaches back only to the latest checkpoint, a few seconds at peak, however large the retention. |
| Record while consumers exist, and replay what was not recorded (chosen) | Two sources to maintain. |

Only the chosen option was built; the others were rejected on these estimates. Replay is needed for snapshots
anyway, and both sources produce the same bytes, which the tests compare.

Without a consumer, execution pays two uncontended locks per prepare. A subscription calls every replica once a
second. That keeps the others recording for a failover, and doubles as the health check, so the stream needs no
heartbeats. Recording stops when the files have wrapped around since the last call, so one `tail` does not tax
the cluster for ever, and no offset that could still be served is given up. The files take a quarter of the
retention from the log, so the disk bound holds.

Execution never waits for the files. If the disk falls 64 MiB behind, they get a gap, and a consumer gets those
changes by replay, from another replica, or as an error. A checkpoint first syncs them, because a restart
executes only the ops after it again.

## Measurements

400,000 requests/s for 12 s from 6,000 clients, one run each, on an overloaded machine whose latencies mean nothing.

| | CPU of all replicas per request | Replica RSS | Replica disk |
| --- | --- | --- | --- |
| No consumer | 6.26 µs | 519 MiB | 1,222 MiB |
| `packlog tail --follow` | 6.56 µs | 692 MiB | 1,964 MiB |

That load makes 1.3 million changes/s, or about 480 MB/s of JSON, which `tail` formats by hand. The first version
printed all 15.3 million lines and so seemed to keep up. Sampling the lag showed otherwise: into a pipe it
managed 0.77 million lines/s and fell 6 s behind, because it formatted and wrote in turn through 64 KiB. With a
1 MiB pipe, writing overlapped with formatting, and word-wise hexadecimal encoding, the lag stayed between 10 and
390 ms, in a run whose own p99 was 417 ms. The three changes were measured only together.

## Wrong guesses

- A test expected every replica to serve the whole history. A replica that was down for a moment had installed
  a checkpoint instead of the log, so its history began there. A subscription from the oldest change now picks the
  replica with the longest history.
- The snapshot test failed by one seat because its consumer took the unused reservation ID of an administrative
  event for a seat's. A consumer must look at the state first.
