# 1581: A test counted streams while they moved

**Found.** `TestStreamsOfOneCredentialLeaveStreamsToAnother` failed once on an overloaded machine, with 86 accepted
streams instead of 80. Its cluster changed the view twice.

**Cause.** The test fills one replica after the other, and assumed that the gateway's 16 streams stay where they are. A
stream leaves a replica that becomes the primary, so it was counted twice or not at all. The product was correct.

**Fix.** The test pauses the gateway during the count. A stream that is moving at that instant can still be missed.

**Test.** With three transfers of the primary during the count, the old test failed 3 of 3 runs, and the new one none.
