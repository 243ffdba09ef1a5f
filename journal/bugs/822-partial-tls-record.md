# 822: A stall inside a TLS record was never closed

A model-run test of the clients sent a part of a record. The connection outlived `stall_timeout`.

**Cause.** The gateway core sees only the plaintext of whole records.

**Fix.** The sweep asks the link for a partial record.

**Cost.** One more call per visit of the sweep.

**Tests.** `TestOnlyAStallInsideATLSRecordIsClosed` fails without the fix. In a rerun the connection closed after 3.0 s.
