# 554: A restored event log served no earlier event

**Found by** a model-written review of entries 303 and 436. `tail` on the restored cluster printed only the new events,
and every saved offset was refused.

**Cause.** A feed read only the archive files of its own history.

**Fix.** Ops are numbered across a restore, and the state already names each earlier history with its last op. The feed
now also lists their files up to that op, and a replay repeats the restore's own op. The status carries the list, from
which the Go client, and so `tail` and HTTP, gives each event its original offset. An offset after a restored op is
still refused. `restore` links or copies the files if the new cluster has another archive directory. A client of
2c04144 would label the earlier events wrongly, so it is offered only the new history.

**Cost.** The time and space of that copy. `oldest` on a restored log whose archives are not shared needs the answers of
all replicas. The status has a new field, and a stream a new kind of start.

**Test.** `TestRestoredEventLogServesEarlierEvents`, `TestEventLogKeepsItsEventsAndOffsetsAcrossTwoRestores` and
`TestOldestStartOmitsTheHistoryBeforeAPrunedOne` failed before on real processes.
`TestRestoredEventLogServesEarlierEventsFromItsNewArchive` covers the other directory.

A restore that 2c04144 itself ran has recorded no earlier history; see entry 549. The review also noted that a consumer
can fall behind at peak; that was not examined here.
