# 554: A restored event log serves no earlier event (open)

**Found by** a model-written review of entries 303 and 436.

**Cause.** A feed serves one history, and refuses the offsets of another, which keeps a consumer from skipping changes
after a restore.

**Not fixed,** and not attempted: a subscription across histories is an addition to the protocol and to each client.
`tail --archive` reads the earlier events. The same review noted that a consumer can fall behind at peak; that was not
examined here.

**Test.** `TestKnownBugRestoredEventLogServesNoEarlierEvent` shows it on real processes.
