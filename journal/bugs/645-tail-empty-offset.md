# 645: `tail --after ""` printed the whole feed

Found by a model-run test of requests, commands and reads. An unset shell variable made a consumer process every change
again.

**Cause.** `tail` lacked `RejectAmbiguousFlags`.

**Fix.** It has it now, so an empty or repeated flag is an error.

**Cost.** A script must omit `--after` on its first run.

**Test.** `TestAmbiguousFlagValuesAreRefusedByEveryCommand`. A rerun on real processes printed no change.
