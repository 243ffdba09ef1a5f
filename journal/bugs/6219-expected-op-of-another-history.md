# 6219: Abandoned ops satisfied the expected end (N-operator-8)

**Found by** a model-run test of the operator's tools. An old copy of the store had abandoned ops with the expected number, so `restore` returned the discarded events and none of the new ones.

**Cause.** The manual had the operator drop the history from the last offset. **Fix.** `--expect-through` takes the whole offset, and requires its history.

**Remains.** An op alone names no history, and the old copy has no trace of the later one, so no check can tell. The manual now says when an op suffices.

**Test.** `TestExpectedOffsetNeedsItsHistory`. **Cost.** None.
