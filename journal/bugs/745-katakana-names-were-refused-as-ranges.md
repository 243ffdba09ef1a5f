# Katakana names were refused as ranges

Found by a model-run test of the import fixes. The rows `テーブル` and `シート` were errors.

Cause: Entry 732 made the prolonged sound mark U+30FC a separator everywhere.

Fix: It separates only after a digit or a Latin letter.

`TestProlongedSoundMarkSeparatesOnlyLatinNames` fails without the fix. The original case, rerun on real processes, no
longer shows the bug.
