# Ranges in one cell were read as one label

Found by a model-run test of manifests. `1 à 10` and `1～10` were one seat, and `101-105` one section.

Cause: The patterns knew few separators, and did not apply to sections.

Fix: Cells are matched in NFKC, with every Unicode dash and more range words. Sections have a narrower pattern, which
accepts `Level 2 - 201`. This remains a heuristic.

Tests that fail without the fix: `TestDoubtfulCellsOfEveryColumnAreRejected`. The original case, rerun on real
processes, no longer shows the bug.
