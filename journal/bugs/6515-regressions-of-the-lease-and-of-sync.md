# 6515: Four regressions and a gap in the fixes of revocation and shares

**Found by** a model-run test of those fixes on real processes.

| Find | Cause | Fix | Test |
| --- | --- | --- | --- |
| N-access-1: the last step of replacing the authority stopped joined gateways | A replica refused their changes with the old signature, so the exchange failed and the lease ended. | A node whose changes are refused fetches without sending. | `TestNodeThatStillTrustsTheOldAuthorityFetchesRevocations` |
| N-access-2: a second operator's `sync` dropped running nodes from `servers.crt` | That machine lacked the certificates that the first had issued. | The file gains those that nodes present, and the command names each node that it lacks. | `TestSecondOperatorsServerCertificatesGainThoseOfTheRunningNodes` |
| One damaged client file made `renew` fail | The exchange before it reads every such file. | That is a warning, unless a new revocation must be written. | `TestDamagedClientFileBlocksNoRenewal` |
| Reads of unknown shows still starved other credentials | A load of a cache has no credential, and each unknown show starts one. | A credential starts at most 8 first loads of a cache at a time. | `TestCredentialStartsFewFirstLoadsAtATime` |
| N-access-6: those turns delayed holds with labels by up to 10 s while no admin address answered | A write waited for a turn outside the 1 s that bounds a first load of labels. | That second now covers the turn. Waits for a turn also count toward an overload. | `TestWaitForALabelIndexIncludesTheTurn` |

**Cost.** A cached read takes the cache's mutex twice.
