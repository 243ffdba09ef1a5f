# 7008: A node that is reverted to 0.4 accepts revoked tokens (U4, open)

Found by a model-run test of the upgrade.

**Cause.** Version 0.4 reads revocations only from `registry.toml`, and later versions store them elsewhere. The command and the upgrade guide say to copy that file.

**Failed attempt.** A node rewrote its `registry.toml` when it stored a revocation. The test then passed, because its directories are writable. With a
read-only credentials directory, as the systemd units and the deployment guide have it, the write failed and the file kept the token.
Making that directory writable would let a stolen node process issue itself an admin credential, since whoever writes the file is an admin. It was not kept.

A mark that stops 0.4 is no option for a gateway, which reads no other file, and would forbid the documented revert.

**Test.** `TestKnownBugNodeRevertedToTheFourthReleaseAcceptsARevokedToken`.
