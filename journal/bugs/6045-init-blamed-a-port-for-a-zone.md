# 6045: `init` blamed a port for an IPv6 address with a zone

Found by a model-run test of the commands.

**Effect.** The message did not name the cause.

**Cause.** Any host with a colon that was no plain IP address counted as one with a port.

**Fix.** A zone has its own message.

**Tests.** `TestInitNamesTheZoneOfAnAddress`.

**Cost.** None.
