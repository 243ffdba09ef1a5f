# 1140: The catch-up of an event log skipped unarchived events

**Found by** two model-run tests of disk replacement. One peer had a corrupt old record, and the other paused for some
seconds. The catching-up replica discarded its log and voted. Replacing the intact peer then lost events.

**Cause.** Only responsive peers counted as holders of the next op. The same loss followed if both peers reported damage at
once, after three failed transfers, and in a second transfer: the last two took the latest checkpoint. `status` accepted
two copies, even if one was corrupt, and counted none once there was an archive.

**Fix.** An event log always asks for the oldest checkpoint. It takes one from a peer that damage or a transfer has
shortened only if no other replica may have a longer log, and after 8 s without progress if it has ops of its own. A
damaged log no longer claims to lack only recycled ops. `status` names the awaited replica, and each one that lacks
unarchived events.

**Cost.** A majority whose current member lacks the ops waits until the absent replicas start, even empty, and even if
the archive has those ops. A replica whose replay is slower than the load no longer jumps to the latest checkpoint.

**Test.** The three tests of `event_log_catch_up_test.go` and `TestStatusReportsEachReplicaThatLacksUnarchivedEvents`
failed before. On real processes, the four cases (corrupt primary or backup, lagging or replaced replica) read every event.

A replica whose records at and after its checkpoint were both corrupt also dropped its earlier log: see entry 1300. Entry 1181
shortens the wait.
