# 185: Versions of links, rules and files

## Problem

Several fixes change the rules of execution. Release 2d8a5a7 ignores the field that names them, so it would execute a new
prepare by the old rules and diverge: as a peer, from a data directory, or in a restore. It had one fixed frame version and
no way to agree on another.

## Links

| Option | Verdict |
| --- | --- |
| A longer hello in frame format 1 | The old replica would log "link hello has 44 bytes". Not built. |
| **Frame format 2, a range in the hello, an acceptance with the selected version; refusals stay in format 1** | Chosen. The old node logs our own sentence, and we replace its "format version 2, expected 1" by the same sentence. |

The acceptance costs one round trip per link. With the released binary, old replicas logged `the dialer has link version 1 and
the replica has link version 2: the dialer runs an older release of packlog and must be upgraded`. An old gateway logs only its
first failure, which was "connection refused". A new one now logs each new reason.

## Rules

| Option | Verdict |
| --- | --- |
| A command that starts new rules | One more step to forget, and until then the known wrong answers stay. Not built. |
| Start them when a majority has them | The remaining replica stops in the middle of a rolling upgrade. Not built. |
| **Start them when every replica is live and announces them; a build's minimum applies at once** | Chosen. A dead replica postpones new rules, which `status` shows. |

A replica can be reverted between its announcement and the first new op. It then stops, which is safe. The check is on the
rules of the sender's head, which every message carries: the version never decreases along a log, so that one comparison covers
prepares, outlines, repair and state transfer. A check in `ParsePrepareHeader` would have been simpler, but storage takes a parse
error for corruption and truncates.

## Files

Everything is written with format version 2, which 2d8a5a7 refuses before it writes. A new op needs a new view, and so new metadata
first. With the released binary: the data directory was refused and its files' MD5 sums were unchanged; `verify` and `restore` refused
the backup; a restore of an old backup with the newer archive exited with 1. The watermark keeps version 1, so an upgrade is no reboot.
From now on a build compares the rules version itself (`wire.ErrUnknownRules`).

## Tests

- `server`: `TestHandshakeSelectsTheHighestCommonVersionOrNamesTheOlderEnd`, `TestReplicasStayConnectedThroughARollingChangeOfLinkVersions`,
  `TestRefusalOfTheFirstReleaseIsExplained`. `formats`: `TestLinkVersion1IsRefused`.
- `simulator`: `TestNewRulesStartAfterTheLastReplicaOfARollingUpgrade`, `TestOldBuildRefusesLaterRules`, `TestRollingUpgradeUnderFaults`.
  The last found a case: the paused old process of a moved replica meets the new rules, and stops.

The injected versions behave alike. No encoder has two link formats yet, so the first real change must pass the selected version to it.
