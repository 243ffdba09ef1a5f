# 260: Seat order is not index order

## Problem

An index never changes, so an import appends new seats. After row A with 3 to 6, 9, 10 and then with 1 to 12,
`hold --seat 1 --quantity 4` took 1, 2, 7, 8 and printed `A-1 to A-8`. Every operation with a label and a quantity did the same.

## Options

| Option | Verdict |
| --- | --- |
| Renumber the seats at an import | Callers and feed consumers store indexes. |
| Split the event into one per index range | One HTTP event has one result, with one `seat_index`, and the cluster does not store the row's order. |
| Refuse by the labels alone | 1, 3, 5 followed by an import of 1 to 6 has the same labels and indexes as a row with an odd and an even side. |
| Refuse at every gap | It would refuse seats 9 to 12 across an aisle, and add an uncached read to each request. |
| **Accept the next number, and otherwise read the gap** | Chosen. An ascending row needs no further read. |

`lookup_seat_label` returns the gap from rules version 2 on, because a session's stored reply is part of the state hash. Until
that version starts, the check finds no gap. The output abbreviates only consecutive numbers.

## Further cases

- Best available cannot hold inserted seats with their neighbors. The import counts those pairs.
- After 1, 3, 5 and an import of 1 to 4, the omitted seat 5 stayed adjacent to 3. It now gets a gap.
- `blocked=no` left a seat blocked without a message. Unblocking by default was rejected: a spreadsheet has `no` in every
  line, so a repeated import would sell the seats that operators have withdrawn. The import exits with 2 unless `--unblock`
  resolves the conflict.

All six tests of `cmd/packlog/import_test.go` failed before the change, with exit code 0 and the seats or the silence above.
