# 628: A whole refund or confirmation of rules version 1 applied again

A model-run test of upgrades and recovery found it. After the upgrade, the redelivered commands freed or sold a later seat.

**Cause.** Under those rules the commands name all seats, and leave no tombstone of the zero ID.

**Fix.** Such an event needs an operation ID if its reservation lost a seat of one of its shows under those rules, or if a
confirmation addresses a seat that was sold under them. A seat that is both refunded and exchanged looks alike, so it now
gets a marker. No record leads from a reservation to another show, so the event still applies again if all its earlier seats
are gone and its later ones are elsewhere ([618](618-no-record-in-earlier-releases.md)).

**Cost.** It needs rules version 3. The first whole confirmation or refund of such a reservation needs an ID too.

**Evidence.** `TestWholeOrderOfRulesVersion1DoesNotApplyAgain` failed before.
`TestKnownBugRefundOfRulesVersion1AppliesInAnotherShow` shows the rest. On an upgraded cluster both later seats now keep
their state.
