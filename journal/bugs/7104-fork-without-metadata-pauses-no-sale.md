# 7104: A fork of a log without metadata paused no sale (CORE2), nor did one with a corrupt last write (CORE1)

**Found by** a model-run test of consensus and recovery.

**Symptom.** The only surviving disk lagged, and had lost both metadata files. `--trust-disk` exited with 0, and a seat was sold twice.

**Cause.** The pause is part of the op that ends the parent history in the catalog. Such a fork knows no parent, so it logged none.

**Fix.** It logs that op with a zero ID. The catalog refuses the edit, and the pause and the end of the sessions take effect, as in 0.5. No state
records it, so each new primary repeats it until the log has a request after the inherited head. A fork of restored disks logs none, since
`restore` has paused the sales.

CORE1 ended with journal 7100. After a reboot a corrupt last write equals a torn one, so `--no-old-disk` also states that there is none.

**Test.** `TestForcedQuorumWithoutMetadataPausesTheSalesOnce`. **Cost.** None.

## Empty founders that joined first

With two empty replicas that test exited with 3. The ID of such a fork has no fork number, so both joined it as ordinary empty disks before its
record had named them as founders, and then waited as a majority of empty disks. For 5 s after `prepare-fork` a disk now joins only with the record.
