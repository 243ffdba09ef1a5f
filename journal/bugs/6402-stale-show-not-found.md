# A resumed gateway denied a show that was created during its pause (R1)

**Found by** a model-run check of recorded requests against the promises.

**Symptom.** The seat map and the counts of an existing show got 404 for 100 ms after a pause of the gateway.

**Cause.** `showCache` dated every failed load at its end. But `show_not_found` is an answer about the state at the time of the read.

**Fix.** A `showRejection` has its read time, and answers only the requests that a value of that time could answer. The layout has it too.

**Test.** `TestRejectionFromBeforeAPauseAnswersNoLaterRequest`. **Cost.** None.
