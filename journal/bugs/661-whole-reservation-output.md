# 661: A command on a whole reservation printed other seats

Found by a model-run test of the HTTP API, the commands and the access rules. `confirm` printed a free seat as sold, and
`extend` printed one seat's expiry time for its neighbor.

**Cause.** The seats came from an earlier lookup, of which only the count was compared. A range had its first seat's
expiry time.

**Fix.** The write's request repeats the lookups, and above 63 seats compares the reservation's digest. If they differ,
the command prints only the count. So it does above 63 seats before rules version 3, or with a calendar offset. An
extension splits ranges by expiry time.

**Cost.** Up to 63 more lookups per command.

**Test.** `TestWholeReservationPrintsOnlyTheSeatsOfItsResult` and `TestExtensionPrintsTheExpiryTimesOfAdjacentSeats`. In
a rerun on real processes all 30 outputs were right.
