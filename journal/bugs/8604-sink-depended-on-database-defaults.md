# 8604: The sink depended on two defaults of its database

**Found by** a model-run test of the sink.

**Effect.** With `bytea_output = 'escape'` it exited at each start, a regression from 0.5. With a serializable default isolation, 4 of 12 sinks exited instead of taking over.

**Cause.** Unprepared statements return text, and the driver decodes only a hexadecimal `bytea`. Four statements ran outside the transaction that sets the isolation.

**Fix.** The query encodes the column itself, and those statements run in that transaction.

**Test.** `TestSinkDoesNotDependOnTheDefaultsOfItsDatabase`.

**Cost.** None.
