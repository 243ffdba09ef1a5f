# 8607: Three failed seeds were faults of the simulator

**Seed 224 of `ticketing-promotions`: "has lost the ops 4 to 4 of its parent, but MayLoseRequests is false".** A fork with `--no-old-disk` began while the other voters were starting a view, which then committed op 4.
A majority has acknowledged that op, and none of those disks follows the fork, so it cannot serve. The next fork had the flag, and paused the sales.

The oracle demanded the flag of every fork. It now exempts one that never serves, for ops that its parent has executed only after it began. It also requires the flag somewhere between any loss and each later fork that serves.

**Seed 235: a timeout.** A command had selected a log up to op 52, whose disks were then lost. The replicas refused a shorter one, and named `--abandon-inherited-log`. The simulated operator
passed that flag only for the log in its record, which a command for another history had replaced. It now passes it if no disk has the log that any command has selected for the latest history.

**Seed 17410161 of `ticketing-diverging`: a timeout.** The last fork had inherited an uncommitted op that only its initiator had, and the run then kept that replica stopped. The others named
`--abandon-inherited-log`, which the operator without lossy forks never passed. It now does in that case, as in seed 7411227 of `eventlog-regions`. Its oracle has one log, and so fails if that loses a committed op.
