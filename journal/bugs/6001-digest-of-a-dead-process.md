# 6001: The digest of a dead process completed a majority (V1, K1)

Found by the simulator (`ticketing-diverging` 540062143), and shown on real processes by a model-run test of consensus.

**Effect.** Two replicas had the same memory damage one after the other. The second took the queued report of the first one's dead process for a majority,
delivered a wrong change, recorded the wrong digest, and then exited at every start.

**Cause.** Reports were kept by slot, and nothing discarded them at a restart. State hashes had the same flaw.

**Fix.** A new incarnation discards the peer's reports, also those that were compared already. Discarding only the queues, as first proposed, leaves
`matchingOp` with five voters, and a peer whose next process this replica never hears. So a silent peer does not count either.
The state hash of a dead process confirms no checkpoint. It still shows a disagreement: discarding it would let an outnumbered replica serve reads as soon as a peer restarts.

**Tests.** `TestDigestOfADeadProcessCompletesNoMajority`, `TestStateHashOfADeadProcessConfirmsNoCheckpoint`.

**Cost.** A result waits if the only peer that has computed it fails before this replica has.
