# 7004: The contradictions in the manual of 0.5

A model-run reading of the manual found 22 pairs of sentences that disagree, and promises that 0.5 had weakened without saying so.
The changelog of 0.5 now has those under "Weaker guarantees".

| Pair | Verdict |
| --- | --- |
| A checkpoint needs a majority, but a full disk writes one without | The second sentence was outdated: `tryConfirmCheckpoint` needs a majority of reports. |
| View changes prolong no hold, but the guarantees allow a message's delay | The changelog overstated it. |
| A redelivery changes nothing, or applies at most once, but only for an hour or for a key's window (two pairs) | The promise stays, and the README lists the bug (K47, K48). |
| A client's order, but late writes of Python and Java | Fixed in the product (6600). |
| One bad event fails no other request, but a panic stops all replicas | The promise stays (K31). |
| No seat is sold twice, but a cut-off region sells on | The promise stays (K14). The replaced region stops once it hears of the fork (6105). |
| Offsets stay valid across a fork, but a consumer can get changes again | The promise stays (K11). |
| Only a command gives up earlier changes, but so does the retention | The guarantee now names the setting. The replicas accept gaps by themselves only in a log without any store, for which it promises nothing. |
| Each store gets every op, but one can have a gap | Fixed in the product (6300). |
| The log drops no op that the archive needs, but does so at four fifths of the disk | K45. The sentence now links to the archive's rule. |
| Exit code 2 means not applied, but an import has changed the show | The table describes one call, and an import has many. Its report names what it changed. Code 4 would ask for a repetition that cannot succeed. |
| An outcome describes its own attempt, but a label's 404 can say `unknown` | `unknown` is the safe side. The sentence names the case. |
| No request fails in a rolling restart, but HTTP can get 503 | The clients repeat it. The sentence says who must. |
| Commands of 0.4 work, but three fail | They refuse without damage. The sentence names them. |
| Shares ignore the number of connections, but depend on the loops | The sentence now says "on each loop". |
| Three replicas survive one failure, but a majority can wait | K24. A rebooted machine is a second failure until it is verified. |
| No single request is logged; a gateway stores nothing; the bound of sessions; 10 or 11 minutes of a key; a fixed limit that can be raised | Five imprecise sentences, corrected. |
