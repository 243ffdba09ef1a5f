# A small queue aborted every HTTP import (X5)

**Found by** a model-run test of overload and bad input.

**Symptom.** With `gateway.max_queue_bytes=256KiB`, an import of 50,000 seats got 503 `overloaded` at each attempt.

**Cause.** Its 64 concurrent steps exceed a credential's part of that queue, and one refusal ended the import.

**Fix.** After its first step, an import submits a refused step again every 20 ms. Other requests still fail at once, which sheds an overload.

**Test.** `TestImportWaitsForItsRateAndForRoomInTheQueue`. **Cost.** None.
