# 718: A reused operation ID ignores some fields (open)

- **Found by:** a model-run test of entry 716, on real processes. 2c04144 has it too.
- **Symptom:** `already_applied` for a transfer with another customer or other user data, a confirm with another customer, and a chain that
  differs in a hold limit or in the flags `paused`, `accessible` or `exclusive_line`. The first request's effect stays.
- **Cause:** `hashArguments` and `hashChainContext` omit those fields. Released tombstones hold the first hash, so it cannot simply change.
- **Fix:** none was tried, for lack of time.
- **Test:** `TestKnownBugOperationIDIgnoresSomeFields`.

The same test found no regression in e66d93d. Its 108 honest redeliveries got `already_applied`, also across the upgrade, and three
checkers found no violation under 116 faults, for tickets and the event log. It also saw that a repeated `packlog transfer --operation-id`
of a whole reservation gets `reservation_not_found`, as the manual says.
