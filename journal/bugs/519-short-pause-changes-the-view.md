# 519: A pause of 47 ms caused a view change

**Found by** a model-run test of the core, with `min_failure_timeout` at 50 ms.

**Cause.** The silence counts from the last echo, which precedes a pause by up to a heartbeat interval.

**Fix.** The lower bound of the timeout includes that interval. **Cost:** a paused primary is replaced 10 ms later.

**Test.** `TestPauseJustBelowTheMinFailureTimeoutCausesNoViewChange` failed before. On real processes 25 pauses changed no view.
