# 828: The TCP limit refused clients for which there was room

In model-run tests, 40 TCP clients locked out all UDP clients, and 50 standby connections made a gateway with a limit of 64 refuse 26 of 40 working clients.

**Cause.** The count at the accept decided.

**Fix.** The hello decides. A connection that has switched to UDP is exempt, and the standby connections of all loops are subtracted.

**Cost.** The limit can be exceeded by 64 connections until a sweep has closed the standby ones.

**Tests.** `TestTCPLimitRefusesNoDatagramClient` and `TestConnectionLimitCountsTheWorkingConnectionsAtTheHello` fail without the fix. Neither rerun had a refusal.
