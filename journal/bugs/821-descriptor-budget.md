# 821: Connections took the descriptors of storage

In a model-run test with 1,024 descriptors, connections made a replica exit.

**Cause.** The reserve shrank with the descriptor limit, but the limits of the listeners that use it were constants.

**Fix.** `descriptorBudget` derives every limit from the reserve and keeps a share for files.

**Cost.** A replica accepts 1,600 links instead of 3,072, and fewer below 8,192 descriptors. A standalone gateway has 128 pending HTTP refusals instead of 256.

**Tests.** `TestConnectionsLeaveDescriptorsForStorage` fails without the fix. It also failed with a first attempt that kept only an eighth of a small limit for files. In a rerun of the case the replica kept running.
