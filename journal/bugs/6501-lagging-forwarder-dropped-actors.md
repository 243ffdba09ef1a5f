# 6501: A route through a rebuilding replica dropped the credentials (D2)

**Found by** a model-run test of a cluster that began with 0.4. A new gateway that reached only a rebuilding replica logged holds
without a name, and a credential with `--max-held-seats 2` held 6 seats.

**Cause.** A forwarder reported whether its own commit has rules version 4. The gateway took that for the cluster's version.

**Fix.** A replica has no path to the primary through a peer whose log has rules version 4, until it has committed that version
itself. So it neither forwards nor advertises a path to other backups.

**Not kept.** Refusing `--max-held-seats` before rules version 4, like `--reservations own`. It stops such a client for the whole of an
unfinished upgrade from 0.4, which `TestUpgradeWithCredentialsUnderFaults` forbids, and it would not have kept the names.

**Test.** `TestBackupForwardsOnlyOnceItAcceptsTheActorsOfItsPrimary`.

**Cost.** A gateway whose only link is to such a replica answers 503 until the replica has passed the upgrade's op.
