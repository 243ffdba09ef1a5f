# 8906: A gateway fetched every old change at each poll during a replacement (TR5)

Found by a model-run test of 8507, whose regression it is.

**Effect.** With 60,000 credentials, one gateway that had only the new authority took 58 MB/s from an idle cluster.

**Cause.** Its digest never equals that of a replica with both authorities, and it forgot after each exchange what it had skipped.

**Fix.** After a complete exchange without an error, a node remembers that replica's digest, and polls with it until either side changes.

**Test.** `TestNodeWithOnlyTheNewAuthoritySyncsWithOneThatHasBoth`.

**Cost.** In that state each change of the registry repeats the whole exchange, and so does each exchange over the peer port (8501).
