# 161: Manifests and flags as their authors mean them

## Problem

A public arena file has jumps in the seat numbers of 187 of its 732 rows, and best available sold pairs across them. A cell
`1-10` became one seat, and a `--column` for a missing header blocked nothing. Entry 023 had decided never to infer adjacency.

## Adjacency

| Rule | Verdict |
| --- | --- |
| Adjacent if the numbers differ by 1 | Breaks rows of odd numbers. |
| By at most 2 | Joins 2 and 4 in 1, 2, 4, 5, where a pillar replaces seat 3. |
| The row's most common step | Breaks 5, 3, 1, 101, 102, 103, 2, 4, 6. |
| **Split at steps above 2. In each run a step of 2 is adjacent if the parity never changes, or changes once in a run that turns.** | Chosen |

A doubt becomes an aisle, because that only makes best available skip a pair. The import prints the count, and `aisle_before`
overrides it. A row in text order (1, 10, 11, 2) would have become fragments, so it is sorted. Letters are not interpreted:
venues skip I and O. `TestAdjacencyFollowsSeatNumbers`.

## Doubtful labels

Expanding `1-10` was rejected, since some venues name a seat `12-1`. Such cells are errors, and `--literal-labels` accepts
them. Further cases (`TestDoubtfulLabelsNeedTheLiteralOption`, `TestHeaderErrorsNameTheCause`, `TestReimportRejectsAnotherSpelling`):

- A row `B-D`; a date that a spreadsheet made of a range; `'07`; a subtotal line; `Total seats` as a pool.
- Merged row cells, which leave the row empty below the first seat; the rows `a` and `A`.
- A second table with another column order; values under an empty header.
- A second import after a spreadsheet dropped leading zeros added every seat again, so that each could be sold twice.
- Bidirectional controls in a label, and labels with escape sequences that the binary protocol had stored
  (`TestTablesEscapeControlCharacters`).

Three sample manifests were rewritten in 175 ways. None that keeps the content is misread; scientific notation is refused.
Parsing a million seats takes 1.6 s instead of 1.2 s on a busy machine.

## Other files and flags

116 rewritings of a cluster file, a credential and a workload found no misreading. Typing found these
(`TestMistypedOperatorFlagsAreRefused`, `TestFilesMayStartWithAByteOrderMark`): `restore --to-op 010` was op 8; `--gateways "gw1 gw2"`
was one host; `--data-dir=~/data` made a directory named `~`; `--set gateway.fill_delay=5` was 5 ns; a byte order mark was refused.

In a cluster file a bare integer for a duration still means nanoseconds, and `~` is still literal, because existing files must
keep their meaning.
