# Programs work only with the previous release

## Problem

About 35 places served only the programs of releases 0.1 to 0.3. Some gave up a guarantee to do so: a list fell back
to pages that can omit a seat, and a replica reported a false oldest op to make an old consumer fail. A replica of 0.3
reports no results and follows no new history, so each new invariant would need an exception for it.

## Decision

The data of every release opens. Programs work with those of 0.4, and older clusters upgrade by stopping all nodes.

| Old program | Evidence | Result |
| --- | --- | --- |
| Node of 0.1 or 0.2 | Link version 1 or 2 | The handshake fails. |
| Replica of 0.3 | Each peer message has its highest rules version, 2 | The link closes before the core sees a message. |
| Gateway of 0.3 | None: its hello and its status have the fields and versions of 0.4 | Accepted. The upgrade page says so. |
| Consumer of 0.1 | It resumes without `history_id` | 400, "upgrade the consumer". A 410 would tell it to drop its offset. |
| Replica of 0.1, for a consumer | Its status has no `history_id` | The subscription fails. |

Since every peer has rules version 3, those rules now start at once, without a wait for an absent replica. So this build
executes no new request under earlier rules, and every pack has a deadline.

## Rejected

- Refusing gateways of link version 3 once rules version 4 has started. It would stop those of 0.3, but also every
  gateway of 0.4 in a rolling upgrade that ends with the gateways.
- Requiring the parameter `lineage` in each status call, which only consumers from 0.4 on send. The protocol reference of
  0.4 calls it optional.
- Removing the lookup of the quoted idempotency keys of 0.1. Those keys are stored data: without it, a retry across the
  upgrade applies twice.

## Found on the way

- The samples in `test/formats/testdata/v4` predate the last format changes of 0.4: 11 files of the two data directories
  differ from what that release writes. `v4-final` has its output.
- No test froze the ticketing results of rules version 3. Release 0.4 computed the digests of
  `TestRulesVersion3EqualsTheRelease`.
