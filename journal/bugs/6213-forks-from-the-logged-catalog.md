# 6213: The commands inferred forks from files (A5, A6, U5, U6, K19)

**Found by** model-run tests of the archive and of the upgrade, and K19 by a review.

| Bug | How it showed | The guess behind it |
| --- | --- | --- |
| A5 | `tail --archive` printed the fork's prefix for the parent's events | The fork is where the parent's files end. |
| A6 | It refused an archive with two forks | Each later fork overlaps the root. |
| U6 | It refused one with a prune before a fork | A fork's first file follows its parent's. |
| U5 | It refused one with a fork by 0.4, or printed offsets that the cluster refuses | That too, and that such a fork keeps the offsets. |
| K19 | `restore` took a sibling for an ancestor | Inherited ops have one view. |
| N-operator-3 | In an upgraded cluster, `restore` changed offsets without a refusal | Only a cluster that began with a catalog logs its forks. |

**Fix.** `History.ReadAncestry` reads the catalog of the newest archived checkpoint, and the edits after it. Offsets, the order of histories, the op of a fork and the check of a restore come from that.
A history's ops are read from any related history's files. Checksums decide only for forks of 0.4, and for a fork that has archived none of its own ops.

**Remains.** A fork archives pruned ops again if its log has them. That wastes space, and changes no offset.

**Tests.** `TestForksAreAtTheirLoggedOps`, `TestSuccessorOfTheFourthReleaseHasAllOps`, `TestArchiveKeepsTheOffsetsOfForksWithoutTheFilesOfTheirParents`, and
`TestRestoreAfterAForkAcceptsOpsThatItSharesBeyondTheRecordedEnd`, whose logs now record their forks. **Cost.** A command reads the ops after each fork's newest checkpoint once more.
