# 6028: The sink hung at a database that could not commit (FLD3)

Found by a model-run test of cases from public bug reports.

**Effect.** It waited for ever at an old primary without its synchronous standby, and missed the failover.

**Cause.** Only the chunks had a deadline.

**Fix.** A tracer of the connection gives every statement one, also BEGIN and COMMIT. Scans of whole tables get an hour, since a minute would make
them fail for ever.

**Tests.** `TestEveryStatementHasADeadline`.

**Cost.** None.
