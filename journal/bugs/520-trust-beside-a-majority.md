# 520: `recover --trust-disk` was accepted while a majority served

**Found by** a model-run test of the operator's tools, in which the operator did not reach one replica's admin listener.

**Cause.** The command took too few answers for the absence of a majority.

**Fix.** It also refuses if a test write succeeds through any node.

**Test.** `TestTrustIsRefusedWhileTestWritesSucceed` failed before. The original case passes.
