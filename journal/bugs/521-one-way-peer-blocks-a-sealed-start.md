# 521: A sealed replica and its witness waited for each other

**Found by** a model-run test of the core. The third replica could send but not receive. The other two stopped in turn and
restarted, and served nothing.

**Cause.** The sealed replica heard all peers, so it consumed its seal for a recovery that could not finish. The witness needed
that seal to confirm its watermark.

**Fix.** A sealed replica whose witnesses are all live with watermarks claims a generation only once they are verified.

**Test.** `TestSealedMajorityResumesBesidePeersThatOnlySend` failed before. The original case passes.
