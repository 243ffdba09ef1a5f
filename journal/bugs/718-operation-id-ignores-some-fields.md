# 718: A reused operation ID ignored some fields

- **Found by:** a model-run test of entry 716, on real processes. 2c04144 has it too.
- **Symptom:** `already_applied` for a transfer with another customer or other user data, a confirm with another customer, and a chain that
  differs in a hold limit or in the flags `paused`, `accessible` or `exclusive_line`. The first request's effect stayed.
- **Cause:** the hashes of an event and of its chain listed the fields to include. They also omitted the order of a chain's other writes,
  and the timeout of a hold that stays held.
- **Fix:** `hashWrite` covers all 128 bytes, less those that `clearIgnoredFields` clears, so an oversight now gives a conflict. A tombstone
  keeps the hash of 2c04144, and has the new one in a word that it did not use. Entry 606 covers the tombstones of that release.
- **Failed attempts:** omitting a timeout if the *current* chain confirms its hold made `TestThreeReplicas` fail: an applied exchange,
  repeated without its confirmation, conflicted. The first chain now decides. Hashing each write's index refused a redelivery whose holds
  were shuffled, in a run across an upgrade from 2c04144. Only the order of writes that may share a seat counts now
  (`TestRedeliveryMayReorderTheWritesOfDifferentSeats`).
- **Cost:** it needs rules version 3, and one more SHA-256 per event with an ID. A redelivery that adds or omits the optional customer, or
  computes the timeout of an unconfirmed hold again, now conflicts.
- **Test:** `TestOperationIDCoversEveryFieldThatAffectsTheOutcome` mutates each byte and flag of each kind of write, and accepts
  `already_applied` only if a first execution gives equal results and changes. It failed before, as did
  `TestOperationIDCoversRecipientsHoldLimitsAndFlags`. The cases of the original test now conflict on real processes.

The test that found it saw no regression in e66d93d. Its 108 honest redeliveries got `already_applied`, also across the upgrade, and three
checkers found no violation under 116 faults, for tickets and the event log. It also saw that a repeated `packlog transfer --operation-id`
of a whole reservation gets `reservation_not_found`, as the manual says.
