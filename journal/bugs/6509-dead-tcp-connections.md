# 6509: Dead TCP connections counted for an hour (C7)

**Found by** a model-run test of credentials. After a power loss, a kiosk with `--max-connections 1` was refused by both gateways.

**Cause.** A gateway never sent anything to an idle TCP client.

**Fix.** Client sockets have keep-alives from 30 s of silence, and `TCP_USER_TIMEOUT` of 75 s, as datagram connections do. The restarted kiosk
connected after 21 s.

**Test.** `TestGatewayProbesIdleTCPClients`. **Cost.** One packet each way per idle connection and 30 s. A partition of 75 s ends a connection, but no session.
