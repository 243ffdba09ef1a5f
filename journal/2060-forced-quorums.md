# 2060: Every forced quorum begins a history

**Problem.** `recover --trust-disk` verified one replica, and began a history only if it inferred a lost majority. An old disk defeats
that inference, so lost ops shared their offsets, sessions and archive names with new ones. Keeping a trusted process within the
generations took adjacent claims, pending trust, dropped claims and deferred watermarks (entries 502, 866 and 968), and five tests of
known bugs remained.

**Design.** One call on the replica with the latest log records a fork: the parent, the inherited head, the last common op, and the
incarnations of a majority. Nothing but the log passes into the fork, so its initial state is that of a bootstrap with some empty disks.
Entry 502 had rejected this because it ended all offsets. The record now keeps them.

| Question | Options | Choice |
| --- | --- | --- |
| Who draws the ID? | The command, with a call to each founder: a founder can hear of the fork before its call. A hash of agreed state: it needs equal logs first. | One replica. The call names the parent, so a delayed one does nothing. |
| How are two histories ordered? | A list in each message, or a count in the ID | The ID. Gateways, clients and archive names need no further field. |
| Which absent replica follows? | Its commit is not after the fork; its head is not | Its head. After a restart a replica does not know that its last op was acknowledged, and would truncate the only copy. So a former primary with an uncommitted suffix must be emptied by hand. |
| Which op is the last common one? | The head, or the known commit | The commit. |
| How do sessions end? | Salt the secret at the gateway; a logged op | The op. A gateway does not know its history at the first hello, and the old sessions would fill the table for an hour. |

The first version took the head if the disks that looked intact intersected every majority. An old disk looks intact, and a lost view can
have replaced the inherited uncommitted prepares, so an offset among them skipped changes. The commit alone would refuse every consumer at the end
of an idle log, so a replica now syncs its commit after 0.1 to 0.2 s without an op. After a power loss under load, a consumer that has read the
very last ops is still refused.

**Seals.** Entry 505 stands: a witness and a sealed copy have the inputs of a normal start. They now serve only the earlier history, and stop
when they hear the fork. For a snapshot of the volume alone, a record beside the cluster file invalidates the seal.

**Model.** A fork only removes processes from its parent, so the model of the parent has lost its trust step. The fork is a second initial
state, with four weakenings that each give a violation: a copy counts as a founder, a founder keeps its generation, a superseded founder
stays one, and a watermark passes into the fork.

The bounds of `.ci/run` pass with 28.5 million states in 7.7 minutes of CPU time on a loaded machine. Entry 968 had 30.3 million.
`5,5,1`, which failed in entry 505, passes.

**What failed.**

- The simulator forced a quorum on a replica that did not hear the primary. A backup followed, and the serving majority ended. A replica in a
  working view now refuses the call, and follows only a fork that has an op.
- `TestForksKeepTheirCommonOps` erased three disks one by one. The empty ones passed the history ID on, and committed a second op 1 without
  any command. A replica now adopts the view with the ID, and a view above 0 counts as a lost log.
- In that search a ring of one-way links changed views without end within one tick, and exhausted the memory. The test now bounds the
  messages per tick. No majority exists in such a ring.
- A model-run test on real processes found that an empty founder of an event log waited forever for the absent replica's longer log, and that
  a fork under rules version 3 kept its sessions. A founder now ignores that replica, and a fork starts rules version 4.
