# 6514: A sales credential could change every reservation of its channel by default (K57)

**Found by** a model-run audit. `--reservations own` had been the default, was reverted, and the known issue was not listed again.

**Cause.** Neither default is safe: `any` lets a kiosk release the holds of others, and `own` refuses a checkout that another server redelivers.

**Fix.** `credentials add` requires the choice for the role `sales` of a ticketing cluster. Existing credentials and that of `init` keep their rights.

**Test.** `TestSalesCredentialChangesOthersReservationsOnlyByChoice`. **Cost.** A script that adds such a credential needs the flag.
