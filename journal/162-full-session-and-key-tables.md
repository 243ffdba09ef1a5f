# 162: Full session and key tables

## Problem

4.2 million rejected HTTP holds filled the key table in 143 s. Every HTTP write then got 503 for 7.6 minutes, so paid carts
expired and the administrator could not pause the sale. A full session table locked the administrator out too.

## Keys

| Option | Verdict |
| --- | --- |
| Execute without recording when full | The gateway's own resend applies a release or a pause twice. |
| Record no rejection | A resent copy can succeed after the caller was told `seat_held`. |
| One ring that evicts | Rejected holds shorten the window of every confirm. |
| A reserve that refuses when full | Rejected confirms fill it. |
| **A second ring that evicts, for rejections beyond half of the main ring and for anything but holds when it is full** | Chosen |

A flood of rejections thus neither refuses nor evicts a success. Only successes can fill the main ring, and then only keyed holds
are refused, which can be sent without a key. The operations decide, not the role: without credentials every caller is an admin.
The overflow ring holds 42 s at 100,000 requests/s, so a gateway now stops resending a write after 15 s instead of 5 minutes.

## Sessions

A registration does not say whether a confirm will follow, so it must always succeed.

| Option | Verdict |
| --- | --- |
| Slots reserved for the admin role | `packlog confirm` and a restarted app server stay locked out. |
| Evict the least recently used of all | A flood of leaked sessions evicts idle kiosks, whose next request has an unknown outcome. |
| **65,536 further slots that evict each other** | Chosen. A list of their IDs is the only new state. |

Both overflow areas are new arrays, which `RulesVersion0` never writes. The path of a session's request is unchanged.

Tests: `TestRejectedHoldsNeitherRefuseNorEvictOtherKeys`, `TestFullKeyTableRefusesOnlyHolds`,
`TestFullSessionTableEvictsOnlyIdleOverflowSessions`, and on real processes `TestFullTablesRefuseNoConfirmAndNoAdministrator`.
