# A client without an application

## Problem

Package `client` mixed sessions, connections and the change feed with ticket types. A second application could not use it,
and its released API and its cost per request had to stay.

## Options

| Option | Result |
| --- | --- |
| Wrap each call and convert each event, result and change | Rejected by reading: one more allocation per call, and one more copy of every 128-byte change. |
| A generic `Client[Event, Result]` | Rejected by reading: Go cannot constrain a type's size, so a wrong type would fail at run time. |
| Byte arrays in `logclient`, viewed as typed slices by `client` | Chosen. `client.Call` is a defined type of `logclient.Call`, so a pointer conversion replaces a wrapper. |

A change is not a view of its record, because `client.Change` moves two fields out of it. So `Subscription` is generic, and
its decoder writes straight from the decompressed block into the batch, as before.

The one ticket rule in the queue, that confirms overtake holds, became `Config.IsUrgent`.

## Not built

Idempotency keys exist only in the HTTP API. A session already makes resends safe, and a key in the binary protocol needs a
new frame in the gateway and both clients.
