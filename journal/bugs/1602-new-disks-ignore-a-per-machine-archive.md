# 1602: New disks ignore an earlier archive whose path differs between the machines

**Found by** a model-run check of entry 1504. Each replica had its own `archive_directory`, and got an empty disk and a new one.
`status` was healthy, and `tail` exited with 0 after 21,580 of 61,000 events.

**Cause.** `findPeerPaths` looks for the replica's subdirectory in the archives of its peers. No peer knows the replica's own archive.

**Fix.** In an event log, the read from `oldest` fails and `status` names the remedy (entry 1620, which also has what stays open).

**Test.** `TestEventLogDoesNotOmitAnEarlierPerMachineArchive` fails without the fix.
