# Manifest import

## Problem

An import must be resumable, must keep sold seats when the file changes, and must load a million seats in 5 s. Labels must be
resolvable through any gateway, so they are replicated state.

## Options

| Option | Verdict |
| --- | --- |
| Seat index = position in the file | An inserted line would move every later seat, and with it the sales. |
| Labels stored as numeric ranges | Far smaller, but irregular names need a second form, and resolving needs a search. Not built. |
| **One label per seat (76 bytes), indexes found by label** | Chosen. A million seats are a million events: 2.3 to 3.0 s with three replicas, of which 1.3 s is parsing. |
| Staging, then atomic activation | Needs a second copy of a show. `--paused` and `sale open` give the same result for a new show. |

New seats take the lowest indexes that have no label. That repeats the first assignment whichever requests of an interrupted import
were applied, so 64 requests can be in flight in any order. A test fails each request of an import in turn and compares the completed result.

## Spreadsheet forms

Three sample files were rewritten in about 60 ways each. Delimiters, encodings, line ends, titles and empty rows were right at once. Four
forms were misread silently and are fixed: a section in two spellings became two sections, a `Total` line became a seat, and seats
`1.0` and `1E+00` became labels. Thousands separators are rejected, because `2.500` has two meanings.
