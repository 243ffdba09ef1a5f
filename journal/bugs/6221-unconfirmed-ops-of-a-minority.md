# 6221: `tail --lost` only named a minority's last ops (K10)

**Found by** the check of entry 5070: those ops once held all 251 lost acknowledged requests.

**Cause.** A feed serves only ops whose commit its replica knows, and a minority never learns that of its last ones.

**Fix.** The command downloads each such replica's checkpoint and whole log, executes it, and prints the changes that the present history lacks, after a warning that they are unconfirmed.
It also warns that it asks no removed replica. The check of the promises leaves the unconfirmed changes out of its comparison, since no feed has them.

**Rejected.** A feed that serves uncommitted ops on request: one mistake there would give them to a consumer.

**Remains.** The `packlog` program cannot execute a library application, and 0.5 has no such route. The command then fails as before.

**Test.** `TestLostListHasTheUnconfirmedOpsOfAMinority`. **Cost.** In that case the command needs the admin role, a temporary file of a backup's size, and a replica's memory.
