# 510: Clock faults that end timeouts early (open)

**Found by** a model-run review of entries 114 and 250. `TestKnownBugClockFaultShortensTimeouts` shows each case.

| Fault | Why it stays |
| --- | --- |
| All wall clocks are up to 4 minutes ahead at a reboot of all machines | Every input equals that of a longer outage with right clocks. |
| All monotonic clocks jump forward | Every input equals that of a pause of all machines, which must count. |
| The primary's monotonic clock jumps forward | It equals a pause until a peer's clock is read again. A fix must hold back prepares for a round trip after each pause, and lift the bound on the rate correction. That was not built. |
