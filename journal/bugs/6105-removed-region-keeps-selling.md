# M1: a removed or replaced region kept selling for ever

**Found by** a model-run test of members and regions.

**Symptom.** After a promotion the lost voters were removed, or got new machines. The old machines returned on an intact network, elected a
primary of the replaced history, and sold 8 to 12 of 20 sold seats again. `status` was healthy.

**Cause.** A fork was announced only on the links that a replica dials, so only to members at their present addresses. The links in the
other direction failed in the TLS handshake, or carried no answer.

**Fix.** A replica answers the link that such a process dials with the ID of the fork that has served, as the payload of a keep-alive, which
0.5 ignores. A revoked replica certificate completes the handshake for that, and is refused at the hello. The receiver syncs the ID as its
`SuccessorID`, stops voting, keeps running, and passes the ID on to its own dialers. It may still follow that fork or a later one.

Delivering the fork record as an ordinary message was dropped: the old process of a moved replica would have entered the fork, and could have
claimed a generation against its replacement. A refusal in `member remove` was dropped too, because a new address has the same effect.

**Remains.** The old process must run 0.6, trust the peer's authority and know its address. It serves until its first link is answered,
or for up to a second if that link is accepted.

**Tests.** `TestRegionThatIsNoLongerAddressedStopsVoting`, `TestNoticeOfAForkEndsVotingForGood`, `TestNotifiedReplicaWithoutLostOpsFollows`.

**Cost.** The holder of a revoked replica certificate learns the history ID. A notified replica whose commit is after the last common op and
from an earlier view than the fork's head no longer follows, since its commit may be its own; it must be emptied.
