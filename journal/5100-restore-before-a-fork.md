# 5100: A restore to an op before a forced quorum

**Problem.** A seed of `TestArchiveLifecycleSeeds` forked an event log at op 177 and restored the fork to op 164. The restored replica
reported ops 148 to 164 as missing, although the store had them in files of the parent history.

**Cause.** The first guess was that the restored lineage lacks the parent's ID. It does, but the fork's ID names its predecessors. What the
restored catalog lacks is the op of the fork, so checksums decide how much of the parent was kept. A lagging replica had archived ops 137
to 147 in the fork too, and the others began at op 167. The feed compared the parent only with the run that begins by the restored op.
`packlog restore` compares it with all of the fork's files, so it succeeded.

On real processes, with such a file of a lagging replica added by hand, the restored cluster was degraded and asked for files that it
had. No file was deleted, and the corrected build reads the same archive.

**Fix.** The comparison takes two more inputs. Each has a case in `TestRestoreToAnOpBeforeAForkKeepsTheOpsOfEachPredecessor` that fails
without it.

| Input | Needed if |
| --- | --- |
| The checksum of the restored op, which the catalog already had | No file of the fork overlaps the parent, as after a prune of the fork |
| All selected files of the fork | The restored op has rules without a catalog |

Adding each predecessor's files for the comparison of the next older one changed no case, and was dropped.

**Offsets.** The run on real processes showed a second effect. The restored state records only the selected history, so the parent's events
get the fork's prefix, and their original offsets are refused. A restore from the parent's backup demanded `--history` and suggested the
fork. It now needs none if the files prove that the fork follows the stop point, and so records the parent. An explicit selection of the
fork at first remained a known issue. Replacing that ID by the parent's would make the state depend on the files that each machine can read, and a
refusal would block a restore that only the fork's files allow.

The restore of an event log now refuses that selection, and names the parent. The proof is a common op in the files of both, or a catalog
that lacks the fork. `--allow-changed-results` keeps the restore possible where only the fork's files have the op.
