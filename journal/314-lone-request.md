# 314: The latency of a lone request

`trickle` has a p50 of 1.1 to 1.2 ms. **The target of 0.8 ms is missed.**

## Profile and roofline

One request in a trace of the scheduler and the block layer:

| Part | ms |
| --- | --- |
| From the client to the three submitted writes: four wake-ups in a row, and six TCP sends | 0.45 |
| Write and flush on a majority | 0.43 |
| Back to the client: four more wake-ups | 0.23 |

On this virtual machine a wake-up costs the sender about 25 µs, and the receiver starts 20 to 40 µs later. Without any,
the disk and the sends leave about 0.75 ms.

## Attempts

The variants alternate in one run; p50 in ms.

| | | Kept |
| --- | --- | --- |
| None | 1.06, 1.20, 1.24 | |
| The gateway sends to the primary before the backups | 1.19, 1.06, 1.17 | No |
| That, and AIO on the primary | 1.04, 1.20, 1.14 | No |
| Every loop and lane polls for 1 ms after an event, the generator's too | 0.94, 1.05, 0.95 | No |
| They always poll | 0.76, 0.88, 0.77 | As `busy_poll`, for the loops of replicas and gateways |

Polling had been slower in entry [005](005-replica-latency.md), because a woken thread landed behind the polling one.
The loop now yields between polls. Only polling reaches the roofline, and a CPU per idle loop is no default.

With `replica.busy_poll` and `gateway.busy_poll`, and an unchanged client, p50 was 0.71 and 0.73 ms. The runs between
them had 1.19, 1.14 and 1.11 ms. Each run measured about 100 requests.
