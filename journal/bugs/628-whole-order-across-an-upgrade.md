# 628: A whole refund or confirmation of rules version 1 applied again

A model-run test of upgrades and recovery found it. After the upgrade, the redelivered commands freed or sold a later seat.

**Cause.** Under those rules the commands name all seats, and leave no tombstone of the zero ID.

**Fix.** Such an event needs an operation ID if its reservation lost a seat of one of its shows under those rules, or if a
confirmation addresses a seat that was sold under them. A seat that is both refunded and exchanged looks alike, so it now
gets a marker. Tombstones are hashed with their show, so the first prepare of rules version 3 scans them, and gives each such
reservation one without a show. An event that names no show finds that one, wherever the reservation's later seats are.

**Cost.** It needs rules version 3. A whole confirmation or refund of such a reservation needs an ID, even its first. The
upgrade reads every tombstone once within one prepare, which was not timed, and adds a permanent one per such reservation.

**Evidence.** `TestWholeOrderOfRulesVersion1DoesNotApplyAgain` failed before. On an upgraded cluster both later seats now keep
their state. `TestWholeOrderOfRulesVersion1DoesNotApplyInAnotherShow` failed before the scan; that case did not run on real
processes.

## Why it stays open

If the first show was deleted before the upgrade, no record remains, and [618](618-no-record-in-earlier-releases.md) shows that
no fix is possible. `TestKnownBugRefundOfRulesVersion1InADeletedShowAppliesAgain` shows it. Entry 1161 covers a confirmation
whose seats were refunded later.
