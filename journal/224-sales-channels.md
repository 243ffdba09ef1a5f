# 224: Sales channels

## Problem

A lookup gave any sales credential the reservation ID of any seat, and with it the right to transfer or refund that sale.

## Options

| How the channel reaches the state machine | Fault |
| --- | --- |
| A name that the gateway writes into each event | The reply checksum covers the events as the client sent them. |
| A property of the session | Queries and keyed requests have none, and HTTP writes share sessions. |
| **A number in the 7 free bits of the batch's flags** | Chosen. No byte is added, but there are only 128 channels. |

Release 2924e55 rejects a pack with those bits. So under rules version 1 the executor does too, and the gateway refuses the batch
before it can fail the others of its pack.

A reservation's entry has no free byte, so its channel is in a parallel array. That array is not read until some channel other
than 0 has made a reservation.
