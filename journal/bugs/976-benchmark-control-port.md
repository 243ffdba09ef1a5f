# 976: The benchmark's control port accepts any worker

**Found by** a model-run review of the documentation. Anybody who reached the port could take a worker's slot, and end the run or
forge its history. A worker with a credential also obeyed any coordinator.

**Cause.** The control connection was plain TCP.

**Fix.** Both ends derive one certificate from the file `--worker-secret`, and use mutual TLS. A cluster with TLS requires the flag.
The cluster's credentials cannot serve: workers may have other tokens than the coordinator, which has no certificate.

**Cost.** A distributed run with TLS needs the new flag. Without TLS it is optional, because that cluster authenticates nobody either.

**Test.** `TestCoordinatorAcceptsOnlyAWorkerWithItsSecret` and `TestDistributedRunWithTLSRequiresASecret` failed with the
verification and the requirement removed. They replace an expected-to-fail test of `registerWorker`, which runs above TLS.
