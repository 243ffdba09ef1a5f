# 6009: A rollout that skipped a build dropped changes (L2)

Found by a model-run test of the library. One of the operator's tools found the same loss after a restore during a rollout.

**Effect.** With one replica at version 1 and the others at version 2, which adds a `ChangeRecorder`, version 1 started with that recorder. It has no
records for version 1, so acknowledged events never reached the feed.

**Cause.** The flag for the default changes ended at any new version, unless the *primary* lacked a recorder.

**Fix.** Each replica announces whether it lacks one, and the flag is set while any member does. That also covers the first ops after a restore or a
bootstrap, which inherit no flag. Version 0.5 announces nothing, so beside it a primary starts only its own version of the application.

The first attempt applied that last rule always. It is simpler, but a canary would no longer start the common version, as the manual says it does.

**Tests.** `TestRulesVersionHasTheChangesOfItsOwnBuild`, `TestMemberWithoutARecorderKeepsTheEventChanges`. **Cost.** One bit of the peer message.
