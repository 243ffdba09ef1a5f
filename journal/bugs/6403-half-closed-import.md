# An import was aborted when its caller half-closed (H6)

**Found by** a model-run test of the HTTP API.

**Symptom.** After `shutdown(SHUT_WR)`, an import got 409 `manifest_conflict` with "context canceled", and left a paused, empty show.

**Cause.** The import derived its context from the request's, which net/http cancels at the end of the input. It also took every error that was
no request error for a conflict.

**Fix.** The import detaches its context as the other writes do, and its timeout is reported as 504.

**Test.** `TestImportOutlastsTheContextOfItsRequest`. **Cost.** An import whose caller has left ran to its end, which [6430](6430-abandoned-import.md) corrects.
