# 2023: An import never undoes what an operator does meanwhile

**Problem.** An import read which seats it had staged, and unblocked them later. An operator's block in between was acknowledged and then
removed. A pause of the new show was undone in the same way.

**Decision.** The state machine checks the precondition: under rules version 4, a chain that labels and unblocks a seat with an operator's
block gets `seat_blocked`. The importer repeats that run without the seat. Skipping the seat silently would have spared the importer of 0.4
an error, but its report would have omitted the block. A pause is recorded per show, because it changes no other state of a paused show.

**Older programs.** An import refuses rules below version 3, so both inferences of a block's origin are deleted. An importer older than 0.4
sends the same hello as 0.4, and prints only statuses that it knows, so no cluster can tell it to upgrade. Its one write that removes a block is a
chain of exactly a label and an unblock, which gets `seat_blocked` too. Its other writes equal an operator's, and are not fenced.

**Keyed imports.** A report with a block conflict was not recorded, because its three further counts did not fit the 48 bytes. It has a
second layout now. The first stays, because nodes of 0.4 read it during the upgrade.

**Wings.** Odd and even sides meet once per row. A turn such as 9, 7, 8, 10 is a gap even if the file lacks seats 1 to 6, since they may be
in another section. `aisle_before=no` overrides it.

**Retries by label** ([1482](bugs/1482-redelivery-by-label-without-an-id.md)). That entry's probe exempted a chain from its check, and then lost a race.
The node now returns the probe's own result if it is `reservation_ended` or `operation_id_required`, and never sends the unchecked chain.
An unblock leaves no record, so its retry equals a mistaken range. It keeps 404 with the outcome `unknown`, as do requests of several chains
or of 64 events.
