# 869: An independent check of entries 500 to 521

A model-run test read the changes and ran them on real processes. It found the bugs of entries 865 to 868.

| Case | Result |
| --- | --- |
| 80 seeds of empty, rebooted, restarted and absent replicas, 3 to 6, then the runbook; 48 before those fixes and 32 more after | Entries 867 and 868. A successor began exactly if the empty and absent disks were a majority. |
| Trust before a peer has started | Entries 865 and 866 |
| Upgrade from 2c04144, a power loss, one absent machine, and trust | The session, an offset and a backup stay valid. |
| A lossy trust with an archive, before and after the log has recycled | Sessions continue. Both histories can be read and restored, and the earlier backup needs an explicit choice. |
| 10 layouts of restored, empty and late directories | One history, with the sale |
| Seals and restarts in 5 mixes with 2c04144 | Service resumes, with the right time. |
| A lost majority in those mixes | With a replica of 2c04144 the history stays, or the cluster waits until all are upgraded. The runbook now says so. A gateway of that release exits. |
| The user `nobody`, data on an overlay, an unwritable cluster directory, and `PACKLOG_RECORD_DIRECTORY` | The record refuses a second bootstrap. A missing or unwritable directory gives only a warning. |

The unit was parsed by `systemd-analyze verify`, but not started by systemd. Clock steps and full disks were only read in the code.

| Changed test | Verdict |
| --- | --- |
| `eraseHistory` | As strict. Only the setup changed, and it fails if a record is missing. |
| `TestUncommittedRulesChangeEnablesNoSalesChannel` | As strict, with the same seed, faults and expectations. |
| `TestFixedSeeds` | Stricter: the model must check every request. `TestUpgradeFromTheFirstRulesUnderFaults` requires the removed counter. |
