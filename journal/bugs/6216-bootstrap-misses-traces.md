# 6216: `bootstrap` missed two traces (N-operator-2)

**Found by** a model-run test of the operator's tools. With empty replicas it began a second history while S3 answered 503, or beside a registered gateway that had served.

**Cause.** The errors of the listings were discarded, and only the cluster file's gateways were asked.

**Fix.** An unreadable store or record counts as a trace, and the registered gateways are asked too. **Cost.** A first bootstrap needs readable stores.

**Tests.** `TestSecondBootstrapIsRefusedByAnUnreadableArchive`, `TestSecondBootstrapIsRefusedByARegisteredGateway`.
