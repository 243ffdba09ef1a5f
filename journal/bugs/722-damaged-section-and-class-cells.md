# A number format duplicated a section

Found by a model-run test of the HTTP API, the commands and the import. Section `101`, imported again as `101.0`, sold
its seats twice. `#N/A` and `1.0` replaced the classes of seats.

Cause: The checks for spreadsheet damage skipped the section and class columns.

Fix: Those columns are checked too, unless `--literal-labels` is given. The section `101.0` is read as `101`. Spellings
are compared without a zero fraction, and new class names are compared with those of the show.

Tests that fail without the fix: `TestNumberFormatCreatesNoSecondName`, `TestDoubtfulCellsOfEveryColumnAreRejected`. The
original case, rerun on real processes, no longer shows the bug.
