# 505: A witness accepts a copy of a trusted seal (open)

**Found by** a model-run test of recovery. Replica 0 sealed its directory with witness 1, which crashed. Replica 0 was trusted and
sold a seat with replica 2. Later a snapshot of the sealed directory started beside the witness, and they sold the seat again.

**No fix is possible.** The snapshot and the witness's disk were both written before the trust, and replica 2 is down. So the two
see exactly what they see at an ordinary start from a seal, at which they must serve. Only refusing such a trust would prevent the
run, and then a cluster whose witness is gone could never resume. The runbook now says to let that witness return only empty.

**Test.** `TestKnownBugWitnessAcceptsACopyOfATrustedSeal`.
