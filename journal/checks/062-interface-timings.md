# 062: Timing the interfaces on small and large inputs

## Problem

Every read goes through the log, so a round trip costs 1.3 to 1.5 ms here, and a request holds 64 events. An interface
that loops over requests is slow in a way that small tests never show. `test/interfaces` times each one on a real
cluster. The machine ran other work, so only large ratios mean anything.

## Findings

Writes scale: 64 events take 1.44 ms through the Go client against 1.41 ms for one. The gap was in lookups with labels.
A label takes three events, and `Read` sent its requests one after another.

| Lookup, empty label cache | Sequential | 32 requests in flight | Gain |
|---|---|---|---|
| Reservation of 1 seat | 3.5 ms | 3.1 ms | none |
| Reservation of 256 seats | 77 ms | 12 ms | 6x |
| Seat map of 4,096 seats | 359 ms | 41 ms | 9x |
| Show with 10,000 sections | 1,114 ms | 87 ms | 13x |

32 is half of a session's window, so that a large read leaves room for other callers.

`packlog lookup` with 64 listed seats had the same defect one level up: 390 ms against 42 ms for one seat.
With concurrent lookups it takes 35 ms against 27 ms, in a later and quieter run.

## Not done

- A lookup that returns a whole label, or many. Results have a fixed size of 32 bytes, and the label cache already makes
  the second read of a seat map one round trip for the section and one for the states.
- Caching absent labels. An import can add one, so the entry would need an expiry time. Instead the HTTP API reads labels
  for a write only if the request used one, and remembers which sections are pools.
