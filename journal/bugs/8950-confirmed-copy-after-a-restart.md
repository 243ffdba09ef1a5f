# 8950: A restart marked a confirmed copy as unconfirmed again

Found by a model-run test of the fix of [7702](7702-damaged-copy-of-the-fourth-release.md), on real processes.

**Effect.** During an upgrade from 0.4, a replica fetched a checkpoint, and its peers confirmed the hash. It restarted before its next checkpoint, while another replica was down. The running majority served nothing.

**Cause.** The confirmation cleared the mark only in memory, and each start read it from the manifest.

**Fix.** After the confirmation the replica stores the manifest again without the mark, by the job that rewrites damaged chunks. A crash before that write still needs the third voter
(`TestKnownBugCrashBeforeTheConfirmationOfACopyIsStoredNeedsTheThirdVoter`). Counting the copy only after that write would close the gap, but make the majority wait for a stalled disk.

**Test.** `TestConfirmedCopyCompletesAMajorityAfterItsRestart`.

**Cost.** One write of the manifest per copy.
