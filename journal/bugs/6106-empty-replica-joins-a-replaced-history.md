# V7: an emptied replica joined the replaced history again

**Found by** a model-run test of consensus.

**Symptom.** After a promotion, a replica that was started empty adopted the old history from two fenced peers if those connected first, and
had to be emptied again.

**Cause.** No message said that its sender's history was replaced, and `joinHistory` took the first history with enough peers.

**Fix.** A flag in the extension of every peer message says so. An empty replica joins no history for which any peer has that flag, or has an
op of a successor.

**Test.** `TestEmptyDiskDoesNotJoinAReplacedHistory`.

**Cost.** One bit of the link protocol, which 0.5 ignores.
