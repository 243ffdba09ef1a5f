# 6075: The borrowed rate refused the lookups of a confirmation (N-imports-3)

Found by a model-run test of ticketing's fixes.

**Effect.** With `--max-rate 5`, a confirmation by label got 429 for 117 s after one large read, and its hold expired.

**Cause.** 6431 exempted the confirmation from the borrowed debt, but not the lookups of its labels.

**Fix.** The queries of a POST request ignore that debt. The ordinary rate still limits them.

**Tests.** `TestBorrowedRateRefusesNoConfirmationByLabel`.

**Cost.** Such queries could exceed the rate, which 6082 corrects.

The earlier expected-to-fail test was wrong: its one show needed no lookup, and its 429 came from the read's first batch. The test now has two shows.
