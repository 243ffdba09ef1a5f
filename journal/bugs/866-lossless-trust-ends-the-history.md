# 866: A trust that lost nothing ended the history

**Found by** a model-run check of [entry 502](502-history-after-a-lost-majority.md). Four replicas lost power, one disk was empty
and one machine was gone. Two were trusted before the third had booted. A successor began, and saved offsets were refused.

**Cause.** The third replica's arrival reset the poll. Peers without a reply counted as absent, and also as members of the successor.

**Fix.** A successor begins only after every reachable peer has replied.

**Test.** `TestPeerThatStartsAfterTheTrustDoesNotCountAsAbsent` failed before. The original case passes on real processes.
