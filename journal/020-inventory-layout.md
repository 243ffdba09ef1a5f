# Inventory layout

## Problem

The state must hold 10 million seats and serve every rule (pools, best available, customer limits, a reservation's seats,
rollback of linked chains) without allocation or an unbounded step. Checkpoints copy dirty chunks, so its size should follow the
taken seats.

## Options

Sizes are computed, except where marked as measured.

| Option | 10M free | 10M sold | Verdict |
| --- | --- | --- | --- |
| One 96-byte record per seat | 916 MiB | 916 MiB | Uniform traffic dirties all of it between checkpoints. |
| 4-byte slot, pooled 96-byte record with both IDs | 38 MiB | about 1,000 MiB | No per-reservation count, so a walk of a reservation has no bound. A conflict needs the record. |
| **8-byte slot (ticket, expiry), 64-byte ticket, 56-byte reservation** | 76 MiB | 826 MiB in orders of 4, 1,226 MiB in orders of 1 (measured) | Chosen. |

The expiry in the slot lets a hold reject a conflict, and a section recount its expired holds, without reading a ticket. The price
is the worst case above, which is over the aim of 1 GiB.

## Decisions

- **Pool tickets are numbered within their reservation.** The first idea was one record with a quantity. A partial refund that is
  retried from a new session then returns inventory twice. With numbers, pools and seats share all code and all retry rules.
- **Linear hashing with chains** for reservations, customers and labels. A table sized for the limit would be 256 MiB of randomly
  dirtied chunks, and doubling stops the world. An insertion splits at most two buckets. The seed comes from the first prepare's
  timestamp, so it is replicated; it is not a secret.
- **Physical undo for chains.** Every write goes through `table.mutate`, which saves the old bytes while a chain is active. Inverse
  operations would have been a second implementation of each rule, including the lazy expiry inside a chain.
- **Customers are counted only in shows with a limit.** Counting costs 130 against 85 ns per event on the on-sale mix, and an unlimited
  customer's list has no bound. The price: a limit cannot be introduced while the show has tickets (`show_in_use`).
- **Change recording** appends 136 bytes per changed seat. It is off unless a feed turns it on. Its cost was within the noise in two
  runs (195 against 188 ns, and 84 against 85 ns per event).

## Checking

`internal/model` has one list of tickets and no counter. The differential test runs 400 seeds with a sweep budget of 1 to 8 and
with restarts from incremental checkpoints, requires byte-equal results, and fails unless every status but `state_full` occurs.
