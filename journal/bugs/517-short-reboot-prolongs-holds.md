# 517: A short reboot of all machines prolonged holds

**Found by** a model-run test of the core, in two ways. Both tests failed before, and both original cases pass.

| Trigger and cause | Fix | Test |
| --- | --- | --- |
| Only the primary's clock was fast. Its lead was subtracted from the gap that the majority measured. | The local clock counts only as far as the round trips could explain. | `TestFastClockOfThePrimaryHidesNoPartOfAReboot` |
| The cluster was idle for 4 minutes, which counted as a part of the outage. | An idle primary logs an empty op every 10 s while a timeout is pending. | `TestShortRebootAfterAnIdlePeriodProlongsNoTimeout` |

**Cost.** That op is one synced write on each replica. An outage of over 4 minutes still includes up to 10 s of idle time.
