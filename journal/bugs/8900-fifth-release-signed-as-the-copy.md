# 8900: Nodes refused or withheld a revocation by a command of 0.5 (TR3, partly open)

Found by a model-run test of 8509, whose regression it is.

**Effect.** Beside a rewritten `authority.crt`, `revoke` of 0.5 failed. If nodes of 0.5 had that file it succeeded, but a gateway that joined after the upgrade sold for the token.

**Cause.** 0.5 names the copy of the authority as the signer, and 0.6 took that for a removed authority.

**Fix.** A change with an unknown signer is verified with each trusted key. It is offered only until the same content has a signature that names the original, which every command of 0.6
adds. So nodes of 0.5 get one that they accept, and the changes of a replaced authority cost no verification.

**Open.** A node of 0.5 with the earlier file still refuses the change, and the command exits with 1. Writing the copy to another file was not tried: callers that follow the manual of 0.5
would accept revoked keys again.

**Tests.** `TestRevocationThatNamesTheCopyOfTheAuthorityReachesEveryNode`. `TestKnownBugFifthReleaseCannotRevokeBesideARewrittenAuthorityFile` has the rest.

**Cost.** At each change of the registry, one verification per change that has no other signature.
