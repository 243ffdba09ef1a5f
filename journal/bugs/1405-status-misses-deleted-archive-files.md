# 1405: `status` missed deleted archive files

**Found by** a model-run test of the backup tools. Files in the middle of every archive were deleted. `status` stayed healthy until
the replicas restarted.

**Cause.** A replica listed its archive again only if it knew of a gap.

**Fix.** It also lists it once per minute.

**Cost.** That listing.

**Test.** `TestRangesShowAnArchiveFileThatIsDeletedWhileTheReplicaRuns` fails without the fix.
