# 7409: A half-close aborts an import (H6, open)

Found by a model-run test of the HTTP API. `TestKnownBugHalfCloseAbortsAnImport` shows it. The caller gets 503 with the outcome `unknown`, and a repetition completes the import.

## Failed attempts

[6403](6403-half-closed-import.md) ignored the FIN, and an abandoned import overwrote later writes for 81 s. [6430](6430-abandoned-import.md) probed the caller, and
[6072](6072-abandoned-import-behind-a-proxy.md) showed that a proxy answers the probe for a caller that has gone.

## Why no fix exists

A TCP proxy forwards its caller's close as a FIN and goes on acknowledging data. It learns that the caller is gone only from a reset, which can be delayed or dropped for any time.
So for any time the node sees the same segments from a caller that waits after a half-close and from one that has closed. An HTTP/1.1 caller sends nothing after its request that could prove its
presence. The first run needs the next batch, and the second forbids it (`TestImportSubmitsNothingAfterAHalfClose`), since that caller's next call may already have been answered.

Making each batch conditional on "no other write to this show since the import began" would protect later writes to that show. The abandoned import would still go on to open the sale
of a manifest that its caller has aborted, after that caller has seen the show paused.
