# 7403: A flood of keyed rejections refused the fence (CL2)

Found by a model-run test of the clients.

**Effect.** With `rejected_key_bytes` full, a Python or Java client that had abandoned an attempt failed every call for up to 11 minutes.

**Cause.** The fence's event is invalid on purpose, so the table of keys counted it as a rejection.

**Fix.** The executor, which recognizes a fence since [7400](7400-keyed-append-fence.md), records it as a success of its class, that of confirmations.

**Test.** `TestFloodOfRejectedPurchasesRefusesNoFence`. **Cost.** A fence counts against `idempotency_key_bytes`.
