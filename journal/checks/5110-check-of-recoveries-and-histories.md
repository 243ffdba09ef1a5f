# 5110: An independent check of 5200 and 5000

## Recoveries ([5200](../5200-recovered-before-verified.md))

No loss and no new deadlock was found.

| Check | Result |
| --- | --- |
| 3,000 random scripts of restarts, reboots, seals, one old or empty disk, learners and changes of the voters | All converge once every replica runs. In 7, a ring of one-way links made the views ascend without a pause until it healed. |
| Real processes under load lose all power, with one empty, old or lagging disk, also in an event log and beside 0.4 | Healthy after 0.3 to 1.3 s, with every acknowledged request |
| The empty replica has slow links | `status` names it and its progress. `recover --trust-disk` ends the wait. |
| One disk has diverged, which takes a broken assumption | `status` says only that it has not replied. `recover --trust-disk` ends the wait. |

The model applies the new rule only from five faults on, so CI checks it only with fixed sequences.

## Histories ([5000](../5000-histories-over-http.md))

Both bugs need a node that still serves the history from before a restore or a second bootstrap, and a client that accepts both.

| Bug | Fix |
| --- | --- |
| One refusal of an import moved a Go or TypeScript `HTTPClient` to that history, although other nodes served the restored one. Its later imports and reads went there. | A refused import is followed by a read, which tries every node first. |
| If that history was a fork, a client that had moved to it in an outage refused the restored one until its restart. That concerned all clients, the binary ones too. | Only a fork of the same root replaces a history for good. |
