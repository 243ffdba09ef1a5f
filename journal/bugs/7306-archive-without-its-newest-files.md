# 7306: K18: `verify` and `tail --archive` accepted an archive without its newest files

**Found by:** A model-run review of the archive.

**Symptom.** Both exited with 0 after a warning.

**Cause.** Such an archive equals an earlier, complete one byte for byte, so only a value from outside tells them apart. `restore` required it, and these did not.

**Fix.** Without `--expect-through` or `--to-op` they do their work and then exit with 1. Corruption still gives 2. `verify` needs no `--history` if every history
reaches the expected end.

Not built: the end markers of 0.4. They double the objects, and an old copy has its own.

**Test:** `TestNoReaderAcceptsAnArchiveWithoutItsNewestFiles`. The tests that read an archive without an expected end now pass `--expect-through 1`.

**Cost.** Scripts need the flag.
