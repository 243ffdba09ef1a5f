# 1341: A primary with a copied state stalled beside a full disk

**Found.** A model-run fault test of an event log. One replica had a full disk and had stopped executing. Another got a new disk,
installed a checkpoint and became the primary. It acknowledged nothing until the full replica was killed, in 3 of 3 runs.

**Cause.** The first fix of 1262 counted a copy only once each live peer had reported a matching digest, which a stalled peer never does.

**Fix.** The source says with its manifest whether a majority has computed the checkpoint's results, and the copy stores that. Only a
copy without that agreement waits for each live peer. No copy counts while a peer reports other results.

**Cost.** A stalled replica now counts like one that is down in the first open case of 1262.

**Test.** `TestCopyOfAgreedResultsCountsBesideAStalledPeer`. The rerun on separate processes acknowledges the appends.
