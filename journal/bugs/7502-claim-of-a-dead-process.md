# 7502: The recorded claim of a dead process fenced its successor (K26)

Found by a model-run test of recovery.

**Effect.** A replica crashed in its recovery, as did the only peer that knew its claim. When that peer returned, the next process had to recover again, which stopped a bare majority.

**Cause.** The successor could not know that claim, and chose a lower generation.

**Fix.** A process first reserves its number at enough peers for a recovery, and claims it only if it is the highest there. Two such sets intersect. A reservation fences
nobody, and the fencing is unchanged. Ignoring a claim because its process seems dead would be unsafe: that process may be verified and cut off.

**Model.** `TestReservationModelOrdersTheClaimsAndRefutesEachWeakening` searches three processes for three to six voters. It finds a violation with one peer fewer,
with an unsynced reservation, and if a higher reservation counts.

**Regression.** The first commit kept the reservations out of the metadata file. A model-run test on real processes then showed the bug after a restart of the peers.
It also found that `status` named no peer and advised a fork while a reservation awaited a stalled disk (`TestRecoveryNamesThePeerThatSyncsNoReservation`).

**Tests.** `reservation_test.go`, `TestFullDiskStoresReservationsDurably` and `TestMetadataFileHasEveryField`. Two older tests need a claim that no quorum knows, and now run their peers as version 0.5: `replaceUnverifiedNode` and
`TestReplyFromBeforeThePrimaryRestartedDoesNotCount`.

**Cost.** One round trip and one sync per recovery or sealed start. Peer messages grow only while a reservation is pending. A peer of 0.5 counts as having reserved.
