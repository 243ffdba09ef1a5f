# 623: A lagging backup got a prepare that it could not use

`TestLaggingBackupWithoutGatewayLinksGetsNoLivePrepares` found it. It counted one prepare once the rules of version 3 had
changed its run.

**Cause.** The primary withholds a prepare from a lagging backup if most packs would be inline. That is never true of a
prepare without packs.

**Fix.** Such a prepare is withheld if its parent was. A backup that receives the live prepares still gets it.

**Evidence.** The unchanged test passes. It was not run on real processes.
