# One read made confirmations get 429 (N-rules-2)

**Found by** a model-run test of the fixes of ticketing and HTTP.

**Symptom.** With `--max-rate 5`, a read of 4,096 seats refused the credential's confirmation for 110 s, until its hold had expired.

**Cause.** [6416](6416-read-under-a-low-rate.md) let a read borrow without a bound, and urgent requests were charged against that debt.

**Fix.** The borrowed debt has its own end time, which urgent requests ignore. Their own debt still limits them.

**Test.** `TestBorrowedRateRefusesNoConfirmation`.

**Cost.** While a read's debt is repaid, urgent requests have the whole rate beside it. Lookups are not urgent, so a confirmation whose labels
need one still waits for that debt.
