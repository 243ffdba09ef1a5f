# Storage of sessions, replies and keys

## Problem

A million sessions, each with up to 64 cached replies of up to 2 KiB, must fit flat arrays, use memory
only as needed, and cost a request very few cache misses, because each costs as much as a whole event.
Only the last two reply caches below were built; journal/033-execution-speed.md has the measurements.

## Reply cache

| Option | Verdict |
| --- | --- |
| A fixed 2 KiB area per session | 512 MB for 250,000 sessions, and still needs a pool for pipelined clients |
| One ring of all replies | Sequential writes, but an idle session pins the oldest position, so live replies must be relocated |
| Size classes | Each class can grow to the whole budget when request sizes change |
| One pool of 320-byte blocks, a list per session (commit bf0e079) | Built first. A request reuses the block that it has just released, but a pipelined client releases a burst of replies at once, and each link is a cache miss that cannot be prefetched. |
| **One reply inside the session's record, further ones packed into 2,112-byte segments** | Chosen. A client with one request in flight touches one record. A pipelined client appends sequentially and releases about 13 replies per link, from a dense array of segment headers. |

"One reply reserved per session" is an accounting rule: a reply that enters an empty list is not charged.
The oldest unanswered request of a client always finds an empty list, so a full cache cannot deadlock.
The cost of segments is that a second reply in flight takes 2,112 bytes instead of 320, so the default
budget rose from 128 to 256 MiB: two segments for each of 60,000 clients in an overload.

## Expiry

An LRU list would add two random writes to every request. Instead a request only stores its expiry time in
the record that it writes anyway. Every access compares that time, so expiry is exact and does not depend
on how batches were divided into prepares. A sequential sweep with a work limit frees the slots later, and
remembers the earliest expiry that it saw, so an idle cluster does not poll.

## Idempotency keys

Keys expire in insertion order, so entries form a ring, and hash chains link positions that never wrap.
A chain ends where a position is older than the ring's oldest, so eviction unlinks nothing and reads
sequentially. An entry is 32 bytes plus its results. The HTTP target of 100,000 requests/s for a whole
window of 10 minutes would need 3.8 GB, so the budget is a setting and a full table refuses: evicting
early would break the promise silently.

A key is forgotten, whereas an expired session stays unknown. So a gateway that resent a pack after an
outage longer than the window would have applied its keyed requests twice, with no retry by the user. The
gateway now withdraws keyed batches after 5 minutes.

## Traps of other systems

| Trap | Here |
| --- | --- |
| Client table updated before commit | Only `Executor.Apply` writes it, for committed prepares. |
| A restarted client reuses a sequence | `conflict`: `TestReusedSequenceDoesNotGetAnotherRequestsReply` |
| A delayed registration after eviction (TigerBeetle #2153) | `TestDelayedRegistrationDoesNotReviveASession`, `TestFullTableRefusesAndEvictsNothing` |
| A session expires while its request is queued | `TestSessionExpiresAtExactlyTheIdleTimeout` |
| An open chain merges with the next batch (TigerBeetle #2394) | `TestLinkedChainNeverCrossesABatch` |
| Sessions missing from a checkpoint | `TestRandomBatchesMatchTheModelAcrossRestores` |
| A zero value means success | Status 0, kind 0 and session 0 are invalid. |
