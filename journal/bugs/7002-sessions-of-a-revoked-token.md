# 7002: A rotation counted the session of a disconnected client (N-access-4)

Found by a model-run test of 6508.

**Effect.** A kiosk with `--max-sessions 1` was offline at its revocation. The next token of its name was refused for an hour.

**Cause.** A credential with `--reservations own` keeps its ID across tokens, and sessions were counted by that ID.

**Fix.** A token that replaces a revoked one registers its sessions under the ID of its own hash. `credentials add` keeps those IDs distinct from all others.
A first token keeps the credential's ID, so the upgrade resets no count but those of credentials that were rotated before it.
The replicated state and the formats are unchanged. A tag per session, which 6508 had proposed, would have needed two more arrays.

**Test.** `TestRotationCountsNoSessionOfTheRevokedToken`.

**Cost.** One more entry in the table of actors per rotation.
