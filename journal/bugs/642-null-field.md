# 642: A `null` or empty field widened a request

Found by a model-run test of requests, commands and reads. `refund_reservation` with `"show": null` refunded every show,
and `"customer_id": null` skipped the check.

**Cause.** `encoding/json` decodes `null` like an absent field, and an empty label counted as absent.

**Fix.** The scan that finds repeated fields also refuses `null`, an empty `section` or `seat`, and an empty `row`
without a seat. The event log still accepts `null`, which widens nothing there.

**Cost.** A caller that sends `null` for unused fields, against the OpenAPI document, now gets 400.

**Test.** `TestNullOrEmptyFieldNeverWidensARequest`. A rerun on real processes refunded nothing.
