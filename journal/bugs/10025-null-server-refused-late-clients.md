# 10025: The null server refused clients after 5 s

**Symptom.** `packlog bench --null-server` failed with TLS whenever its clients took more than 5 s to connect.

**Cause.** Since 1bda5b82 a gateway with TLS refuses clients once it has reached a primary, but no replica's admin address, for 5 s: it might miss a revoked credential.
A null gateway has its primary in its own process, and no replica. Its tests had no TLS, or connected at once.

**Fix.** A null gateway starts no announcer. `TestNullServerWithTLSAcceptsLateClients` connects after 7 s, and fails without the fix.
