# 8700: Check of the later arguments that no fix exists

A model that wrote none of the code or the entries read them at c3f6d4ac, with their tests and the commits of the attempts. It built none of the fixes below, and ran no attempt again.
An argument is *refuted* if a fix exists that costs only speed, availability, a refusal or a format, and breaks no other promise. That does not say that the fix is worth its cost.
Unlike [7017](7017-check-of-the-arguments.md), this check counts it as a broken promise if a correct caller of the previous release can no longer be served.

| Test | Entry | Verdict | Reason, or the overlooked fix |
| --- | --- | --- | --- |
| `LostListOmitsAnUnrecordedPromotion` | 8101 | refuted | The two runs are equal, but the last sentence names a fix, and the manual promises a failure whenever the list *may* be incomplete. Record that most of a standby region was empty at one time, and let `tail --lost` fail unless a flag says that it was not promoted. Replacing one disk at a time would not need the flag. The entry accepts the same cost for a silent region. |
| `ForkDoesNotReplaceAnUnknownForkWithALaterWallClock`, the order of the IDs | 8100, 7101 | sound | Both orders give the same inputs. |
| The same row, a fork that has removed all members of the other | 8100 | neither | Requests are lost, no test shows that, and the notice from the dialer was not tried. The objection holds only for a revoked key. The entry does not consider a report of that notice in `status`, which would stop nothing. |
| `NewProcessWritesToAReplacedRegion` | 8109, 7103 | failed attempt | Commit f53563e9 ended the bug, and stopped three voters without their standbys. A standby must delay no request, so every lease breaks that promise, and the argument of 7103 is sound. A witness at a third site would be an option, not a default. |
| `NewProcessReadsTheFeedOfAReplacedRegion` | 8109, 7103 | sound | The attempt did not end this bug, so it is no evidence. The argument is: the feed of a majority must be readable while the standbys are down, and that run has the same inputs. |
| `OffsetOfAnInheritedOpIsRefused`, `SavedOffsetOfASiblingForkGetsNoOffsetToResumeAt` | 8201 | refuted | Commit dff58bf2 is a real attempt, but both failures are omissions, as the entry says. The fix is an offset with the op's checksum and its fork, in the reply of an append too, from rules version 5. It costs only a format. |
| `UncommittedOpKeepsAReplicaFromFollowingAFork`, by discarding the op | 8206 | sound | The disks are equal in both runs, and run 2 has only one bad disk. The attempt is in no commit, so it could not be read. |
| The same, by any fix | 8206 | refuted | The entry's last paragraph has the fix: save the log as in 7501, let `tail --lost` read it, and follow. The replica still keeps its log, but the guarantees' "only if its log ends at or before the fork" would change. The present refusal is true and loses nothing. |
| `AbandonedWriteWithoutAFenceAppliesAfterALaterOne`, the test's whole release | 8302 | refuted | That release names a reservation, a show and an `attempt`. If it finds nothing, it can end that reservation's holds without a new `attempt`. A caller that empties an order first then needs one, which is the refusal that the entry accepts for a release of seats. |
| The same, arbitrary writes | 8302, 7406 | sound | Two callers send the same bytes as one that has given up. A required fence would refuse every HTTP write of 0.5. |
| `RetryAfterTheKeyWindowAppliesAgain`, `HoldAppliesAgainAnHourAfterItsRelease`, `RejectedCallAppliesAtItsRedelivery` after an hour | 8306 | sound, and a failed attempt | Any key and any ID must be accepted once, and the state is bounded. Commit 51b55f2c refused valid first requests, and kept the bug for other IDs. The required date of 7017 was not built, and would refuse every caller of 0.5. |
| `RevokedNodeKeyPosesAsAServerToHTTPCallers`, a caller that checks nothing online | 8509 | sound | The revocation changes none of its inputs. |
| The same row, packlog's own clients with an old credential file | 8509 | neither | The argument assumes no online check, which is a choice for these clients. They could fetch the signed revocations from any other node and keep them. That would leave only a client that reaches no informed node. |
| `AuthorityFileAcceptsARevokedCertificateOfTheFifthRelease` | 8509 | refuted, for verifiers that check directory names | The successor need not have the same subject. Exclude the directory name `CN=replica-1`, and issue `O=packlog, CN=replica-1`. With such a root, `openssl verify` refused the first and accepted the second (checked by a run). Go does not check that kind of name, so the extension could not stay critical, and Go callers would keep the bug. |
| The copy of an earlier authority during a replacement | 8509 | neither | It has no test, no row and no attempt. The replacement could keep the earlier key until it removes that authority. |
| `StateThatIsWronglyTaggedAsDerivedIsLost`, the test's field | 7410 | refuted | Refusing both machines does not refuse every derived field, since neither field is derived. Load a checkpoint into a second machine, call `ReloadState`, and refuse if a tagged field differs from the first machine's at that op. A field for one prepare, such as `now`, gets another tag and is cleared before each prepare. The cost is a second state, and a refusal of statistics and of caches that depend on earlier reads. |
| The same, a package variable or a closure | 7410 | sound | Nothing distinguishes the two machines. Always replaying the whole log would keep the variable, but breaks the bound on disk use. |

Entries 8102 to 8108 have fixes, and no such argument or failed attempt.
