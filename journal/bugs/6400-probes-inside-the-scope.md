# A scoped credential got 403 for its own writes (C1)

**Found by** a model-run test of credentials and limits.

**Symptom.** A credential with `--shows` or `--operations` got 403 `not_applied` for a mistyped label, and for the retry of a confirmation that
had sold seats in a show that was deleted since.

**Cause.** When labels do not resolve, a node submits events of its own: a key probe, a probe per operation ID, and an invalid end of a trial
chain. They had operation 0 or show 0, and the scope check took them for the caller's.

**Fix.** Every probe is inside any scope that permits the caller's events. `jsonapi.NewProbe` is an invalid lookup in the caller's show, and the
probe of an operation ID names its event's show. An exemption from the check was rejected: the CLI sends the same probes over TCP, where the
gateway cannot trust such a flag.

**Test.** `TestScopeChangesNoAnswerToARedelivery`. **Cost.** None.
