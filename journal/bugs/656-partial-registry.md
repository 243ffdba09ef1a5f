# 656: A partly copied registry changed a channel

Found by a model-run test of the HTTP API, the commands and the access rules. A copy without its last line moved an
agency to channel 0, whose sale it then refunded.

**Cause.** The optional `channel` was the last key of an entry.

**Fix.** The required `token_sha256` is written last. A file of 2c04144 gets that order with its next change. A checksum
was rejected, because released nodes refuse unknown keys.

**Cost.** None.

**Test.** `TestNoPrefixOfARegistryLoadsWithOtherContent`. In a rerun on real processes the refund got
`channel_mismatch`.
