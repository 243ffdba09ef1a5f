# 810: A refused replay stayed in the feed

**Found.** A model-run test of the library fixes. All replicas were killed, a build with a changed rule was refused
(792), and the earlier build returned. 19 of the last 21 results in the feed then differed from the acknowledged ones.
Without the refused start, none did.

**Cause.** A kill loses up to a second of recorded changes. The replay records them again before it reaches the stored
digest, and the failing replica wrote them to disk.

**Fix.** That replica deletes the files of changes that it has written. The next start records those ops again. A kill
of the wrong build before its comparison can still leave them, as part of the open "other replays" of 792.

**Test.** `TestCloseRemovesInvalidatedChanges` covers the feed, not the call in the server. Two reruns had no wrong
result.
