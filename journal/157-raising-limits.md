# Raising limits on a running cluster

## Problem

`[limits]` sizes the arrays and is hashed into every data directory, so it could not change, not even by a restore. `max_seat_count`
also meant something else: the slots were `max_seat_count` plus 64 per possible section, so 33.5 million admitted 100.5 million seats.
`state_full` did not say which of six tables was full.

## Options

| Option | Result |
| --- | --- |
| Edit the cluster file and restart | Replicas would apply the new limit from different ops, and the hash changes. |
| Grow the arrays with `mremap` | The snapshot reader, the prefaulter and the other stage use them concurrently, and a checkpoint's chunks are loaded in parallel before the limits in them are known. Not built. |
| Reserve the largest possible arrays | Over 400 GiB of address space for 2^30 seats, per replica and per replay. Too much for a kernel with 39-bit addresses. |
| **Reserve up to a ceiling, and keep the raised limit in the state** | Chosen: 2^28 seats, or four times the configured value. |

A replica's address space went from 48 to 166 GiB. Its resident size after the first hold is 64 to 108 MB, against 30 to 96. All-zero chunks
are not hashed, so longer arrays change no state hash. Three structures did depend on their length:

- The deadline tree's levels. A second tree covers the tickets beyond the configured table.
- The buckets of the session secrets. A second array covers the new slots.
- The key ring, whose positions are taken modulo its size. A ring as large as the ceiling would become resident as it turns, and one
  that has wrapped cannot grow. Each raise adds a ring, up to 16.

The session table belongs to the Admit stage, which runs ahead of Apply by a number of prepares that differs between replicas. A limit
that the state machine raises would reach it at different ops. So Decode recognizes the request, Admit raises the limit, and the state
machine only writes the result. That is why the event must be alone in a session's request: a chain could not roll it back, and a keyed
request may be refused after Admit. It has no HTTP form for the same reason.

The old rules kept no count of seats. The first prepare of `RulesVersion1` sums the sections once.

## Huge pages

A transparent huge page covers one page of page table entries: 512 MiB with 64 KiB pages, and 32 MiB with 16 KiB. The first write to
each array would take that much. The store now advises against huge pages there, which also covers a kernel whose default is `always`.
No such machine was available: `TestHugePagesAboveTwoMiBAreDisabled` substitutes the page size and reads the mapping's flags from the
kernel. The log's write buffer advises ranges of a few MiB, which cannot hold such a page.

## Tests

`TestClusterLimitsRejectWithoutEffect`, `TestLimitsOfLabelsAndSlotsBoundShrunkSections`, `TestRaisedLimitsApplyAtOnceAndSurviveARestart`,
`TestEveryTableCanBeRaisedToItsCeiling`, `TestOnlyALonePrivilegedEventRaisesASessionLimit`, `TestRaisedSessionLimitProtectsMoreSessions`,
`TestRaisedReplyCacheAppliesFromTheNextRequest`, `TestRaisedKeyTableKeepsItsKeysAndTakesMore`, and on real processes with a restore
`TestFullTableIsRelievedByADeletionOrARaise`. The reference model has no limits, so the simulator sends only raises that are rejected.
