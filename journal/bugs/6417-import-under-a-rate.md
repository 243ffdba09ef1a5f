# A max-rate aborted an HTTP import (C10)

**Found by** a model-run test of credentials and limits.

**Symptom.** With `--max-rate 500`, an import of 18,000 seats got 429 halfway, at each repetition.

**Cause.** Each of its 64 concurrent steps waited for the rate only within its own 10 s.

**Fix.** A refused step is submitted again until the import's deadline.

**Test.** `TestImportWaitsForItsRateAndForRoomInTheQueue`. **Cost.** None. The limit of five minutes still bounds the size of an import at a rate.
