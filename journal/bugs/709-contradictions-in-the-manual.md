# Twelve contradictions in the manual (K39)

- **Found by:** a model-written list of the promises.
- **Cause:** a fact stood on two pages, and a change updated one.

| Subject | Resolution |
| --- | --- |
| Drain time of a gateway | 8 s everywhere |
| One connection, and the order of Go calls | The order holds: an urgent call overtakes only concurrent calls. The count of connections is removed. |
| Service while a minority is down | Open: `TestKnownBugRunningMajorityWaits` |
| No limit refuses a confirm | Open for keyed confirms, whose reserve one client can fill (K23) |
| What full `tombstones` refuse | The runbook names the ceiling too. |
| A full `overflow_key_bytes` refuses nothing | It does, so `PacklogTableFull` now fires for it. `deploy/alerts_test.yml` failed without that. |
| Nothing is taken twice without a key | Open: `TestKnownBugHoldUpdatesWithoutAnIDApplyAgain` |
| `--to-time` | The time that `tail` shows. An ambiguous one is refused. |
| The log never drops an unarchived op | True of an event log. A ticket cluster keeps selling, and reports the gap. |
| Lists add no work to the primary | A page still reflects every acknowledged write, which costs one lookup. The sentence now says that the primary scans nothing. |
| Deleting single data files | Never |
| Causes of `ErrSessionExpired` | Both pages name eviction. |
