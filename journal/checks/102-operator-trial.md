# 102: A trial as a new operator

## Method

The trial was model-run, not a person's. A model that had not seen the source used only the README, `docs/` and `--help`,
and read the code after the first pass, to fix what it had found. It installed with `go install` and as a static binary,
and ran from other directories. Five replicas and two gateways ran with TLS on 127.0.0.x, each with only its own four
files, all on 2 cores. `packlog bench --config` offered 1,000 checked requests/s during the faults, except for the
loss of a majority of the disks, the corruption before a checkpoint, the credential changes and the restores.

| Runbook | Fault | Outcome |
| --- | --- | --- |
| Rolling restart | SIGTERM to all seven nodes in turn | Every request acknowledged |
| Lost machine, new address | Replica replaced with an empty disk; replica moved with its data; gateway replaced | As written |
| Lost majority | Three killed; all rebooted and one gone; three disks erased | Recovered, but see below |
| Old disk, damaged disk | A 3 s old copy after a reboot; random bytes in four segments | As written |
| Full disk | A 120 MiB tmpfs filled, then freed | Left the quorum and rejoined |
| Overload | 300,000 requests/s offered | No violation or view change; healthy afterwards. The generator saturated first, so no gateway paused or refused. |
| Backup, verify, restore | With and without the archive, five replicas into three; truncated and foreign files | Recovered, but see below |
| Certificates, credentials | Renew, revoke, add; add a gateway | As written |

Checks 1 to 4 found no violation. Check 5 failed once, because the benchmark kept the old address of a moved replica.
Replicas that were restored to different ops by mistake converged on the longest log. The tutorial ran as written.

Not tried: systemd itself (only `systemd-analyze verify`), `ssh` and the `packlog` user, Prometheus, the status page in a
browser, real reboots (a kill and a deleted watermark stood in), and the full-size workloads in the examples.

## Findings

| Finding | Fix |
| --- | --- |
| With a wrong credential, or the old cluster file after a restore, `status` called a healthy cluster `unavailable` and exited with 3. | Health `unknown`, exit status 1 |
| `packlog bench \| head` died of SIGPIPE and left 292 MB behind. SIGHUP had no handler either. | `bench` survives a closed pipe. SIGHUP stops every command like SIGTERM, unless it is ignored. |
| The runbook showed one `recover --trust-disk`. Five replicas needed three, and the first two changed nothing visible to clients. | The runbook, the help and the output say to repeat it. |
| After a majority of disks was lost, the advice was to trust "the best disk" or "the highest op", and the first line of `status` blamed the network. | Both name a disk that survived. |
| The restore runbook's `init` fails beside the old `packlog-data/`, its data directory is not empty, and it dropped the gateways and the archive. | Runbook |
| `status` and `credentials renew` on a node reported only a missing file. | They say where to run them. |
| `verify` stopped at the first path that was not a backup. | It checks all paths. |
| The log reported a full disk, but not its end. | One more line |
| Messages named Go struct fields (TOML), the field `""` (a JSON array as the body) or only a syntax error (data after the body). | Reworded |
| The `--help` examples of `confirm`, `extend`, `set-capacity` and `set-limits` failed after those of `hold` and `inventory`; the first HTTP example reused the tutorial's key. | Examples |
| A release built with `GOFLAGS=-buildvcs=false` had no version. | `build-release` overrides it. |
| Undocumented: the unit cannot write to an archive; no backup has the credentials; `status --wait` waits for warnings; clients do not return to a restarted gateway; a consumer cannot run `lookup`; old corrupt records stay; the ranges of the tuning keys. | Docs, and `docs/reference/limits.md` |

The other bad flags, files and HTTP bodies each got an error that names the cause.

## Figures moved out of the manual

These were measured beside other work, and have ranges too wide for a reference page. The rolling restart's stall is in 083.

### Command line

A hold of 1 or of 64 seats takes about 50 ms on a local cluster, half of it process start. `lookup --all-seats` lists a
section of 50,000 labelled seats in 1.3 s (32-core AMD EPYC that runs other work).

### Go client

Closed loop, with three replicas and one gateway on a 32-core AMD EPYC that runs other work
(`go test ./test/interfaces -run '^$' -bench GoClient`):

| Concurrent callers | Events per request | Requests/s | p50 |
|---|---|---|---|
| 1 | 1 | 680 to 760 | 1.2 to 1.4 ms |
| 1 | 64 | 590 to 670 | 1.4 to 1.5 ms |
| 256 | 1 | 35,000 to 39,000 | 6 to 7 ms, mostly in the client's queue |
| 256 | 64 | 17,000 to 19,000 | 13 to 15 ms |

### HTTP API

Closed loop through one gateway process, with three replicas and the load on the same 32-core AMD EPYC, which runs other
work too (`go test ./test/interfaces -run '^$' -bench 'HTTP|Lookups'`):

| Connections | Events per request | Requests/s | p50 | Gateway CPU per request |
|---|---|---|---|---|
| 1 | 1 | 260 to 470 | 2 to 3.5 ms | |
| 512 | 1 | 40,000 to 107,000 | 4 to 10 ms | 95 to 120 µs |
| 64 | 64 | 3,500 to 6,800 | 8 to 15 ms | 630 µs |

TLS and cached labels each change these figures by less than their noise.

| Lookup, with no label cached | Time |
|---|---|
| Reservation of 1 seat, of 256 seats | 3 ms, 12 ms |
| Seat map of 1 seat, of 4,096 seats | 6 ms, 41 ms |
| Show with 10,000 sections | 87 ms |

### Manifest import

A million seats, one per line, load in 2.3 to 3.0 s, and load again in 2.7 s (`packlog import` against `packlog dev` with three
replicas, on a 32-core AMD EPYC that was running other work).

### Execution stages

| Nanoseconds per event, median prepare | Decode | Apply | Encode |
| --- | --- | --- | --- |
| 256 sessions, 64 requests in flight each | 26 to 32 | 112 to 120 | 16 to 20 |
| 60,000 sessions | 26 to 32 | 95 to 104 | 16 to 20 |
| 250,000 sessions | 18 to 25 | 83 to 108 | 12 to 16 |
| 60,000 sessions, while snapshot chunks are pending | 23 to 26 | 227 to 239 | 16 to 18 |

These are the ranges of three runs of `go test ./internal/executor -run '^$' -bench OnSale -benchtime 15x`
(on-sale traffic on 10 million seats, 4.5 events per request) on a 32-core AMD EPYC (Zen 5) virtual
machine under other load.

### Pack compression

| Content, 450 events per pack | Bytes per event | Encode | Decode |
| --- | --- | --- | --- |
| Holds with random IDs and user data, AVX-512 | 51 | 3.4 ns | 3.3 ns |
| The same, portable code (other CPUs) | 51 | 32 ns | 17 to 23 ns |
| Random bytes (sent raw), AVX-512 | 128 | 3.4 ns | none |

Times are per event, from `go test ./internal/multibatch -run '^$' -bench Compression` on a shared
AMD EPYC (Zen 5) virtual machine.

### TypeScript client

`npm run bench` sends holds and releases in a closed loop. These are the ranges of three runs, with three replicas on a
32-core AMD EPYC that runs other work:

| Concurrent callers | Events per request | Requests/s       | p50, ms    | Requests/s with TLS | p50 with TLS, ms |
| ------------------ | ------------------ | ---------------- | ---------- | ------------------- | ---------------- |
| 1                  | 1                  | 690 to 1,100     | 0.8 to 1.4 | 510 to 810          | 1.1 to 1.6       |
| 1                  | 64                 | 750 to 1,010     | 0.9 to 1.2 | 320 to 900          | 1.0 to 1.8       |
| 64                 | 1                  | 33,000 to 36,000 | 1.6 to 1.8 | 19,000 to 33,000    | 1.8 to 2.2       |
| 64                 | 64                 | 7,100 to 8,400   | 7.3 to 8.5 | 5,800 to 7,800      | 7.8 to 10        |

The round trip limits the first three rows. The last one, about 500,000 events/s, uses most of Node's thread.
