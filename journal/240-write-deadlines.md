# 240: A deadline for each write

## Problem

On 2924e55 only the gateway limited a write's age: it stopped resending after 15 s. A copy that was already in the socket of
a paused primary executed whenever that primary resumed. After 605 s its idempotency key had expired, so a retried
`delete_show` applied again. A write without a key, or in a client's session, applied only once, but just as late: after its
caller had given up, repeated it from a new session, and moved on.

## Options

| Option | Verdict |
| --- | --- |
| The primary drops packs that have been queued for long | It cannot see the time in its socket, or on a forwarding backup. |
| A deadline from the gateway's wall clock | Logged time does not follow wall clocks, and a gateway's may be wrong. |
| A deadline in each trailer entry | It adds 4 bytes per request and changes every offset. The batches of a pack are milliseconds apart. |
| **A deadline in the pack header's reserved bytes** | No size changes, and execution compares once per pack. |

The replica's status carries its logged time, and the gateway adds 30 s, the clients' default timeout. It does not
extrapolate with its own clock: a stale value only makes the deadline earlier. It finishes the open pack when the deadline
changes, once per second, so that a new write never joins a pack from before an outage.

A retry at the very end of the key window has a deadline 30 s beyond it. A first version kept keys 30 s longer, which missed the time before
packing: up to 10 s each in the socket, for label lookups and in the queue of heavy requests. Keys are kept 60 s longer.

Release 2924e55 refuses a pack with non-zero reserved bytes. So replicas announce their time only once rules version 2 is in
force, and only on link version 3. Execution needs no condition on the version, because no earlier log has a deadline.

Clients get `busy` for an expired copy. Every released client resends after it, if it still waits.

## The same delay before the gateway

An HTTP request can wait in the socket of a paused node, and would then get a fresh deadline. The node reads
`tcpi_last_data_recv` and refuses a request that is older than the HTTP timeout. This closes a race that was found by reading:
in two runs on 2924e55 the resumed node refused such requests by itself, because it had not yet reconnected to the primary.

A proxy that delays a request for the whole key window is outside what a node can see.

## Tests

`TestWritesThatWaitedForPausedNodesDoNotApply` pauses real processes for 31 s. On 2924e55 it failed with "2 of 4 delayed writes
were applied". `TestRetryWithinTheKeyWindowNeverAppliesAfterAnyDelay` covers every delay up to two windows in logged time.

Expired and evicted sessions needed no change. A delayed registration creates a session with a new ID, so no copy of a request
finds its old one (`TestDelayedCopiesDoNotReviveAnEndedSession`), and the Go client moves only untransmitted requests to its next session.
