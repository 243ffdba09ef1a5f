# 6025: The sink never committed on a slow link (F7)

Found by a model-run test of the feed and the sink.

**Effect.** With a backlog and 1 Mbit/s to the database, every attempt timed out.

**Cause.** Three chunks of 16 MiB had to finish within a minute, and a retry used the same sizes.

**Fix.** Each subscription starts with chunks of 128 KiB, and doubles them while one takes under 2 s. Shrinking only after a timeout would have cost
several minutes per start.

**Tests.** `TestChunksFitTheRateOfTheDatabase`.

**Cost.** About 20 small transactions at the start of a backlog.
