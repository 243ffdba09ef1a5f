# 6508: `--max-sessions` counted sessions that nobody had (C5, C6)

**Found by** a model-run test of credentials. Three failed connections in an outage, or one documented rotation, locked a kiosk out for an hour.

**Cause.** A registration committed after its client had left. A revoked token could not close its session, whose count the next token inherited.

**Fix.** From rules version 5, the registration of a credential with that limit is provisional for 5 s. The gateway resumes it, and only then
welcomes the client. A refusal at the limit starts the sweep. The gateway also closes the session of a revoked connection.

| Option that lost | Why |
| --- | --- |
| Close the session when the reply finds no client | The client may have reached the same session through another gateway. |
| Count the connections of a session | A resent pack would count twice. |
| Evict a session that has had no request | A live, idle client looks the same. |

The session of a killed client still counts until it expires, as documented. So does that of a client without a connection at its
revocation (`TestKnownBugRotationKeepsTheSessionOfADisconnectedClient`). That needs a token per session in the replicated table, which was not built.

**Tests.** `TestOnlyAResumedProvisionalSessionKeepsCounting`, `TestRegistrationIsConfirmedOnlyForAConnectedClient`, `TestRevocationClosesALimitedSession`.

**Cost.** Such a credential needs two commits to connect. One byte of the open session batch has a meaning.
