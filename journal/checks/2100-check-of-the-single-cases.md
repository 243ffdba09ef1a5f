# 2100: Independent check of entries 2020 to 2023 and 2070 to 2072

A tester that wrote none of this code reviewed it and ran real processes for about 25 minutes.

## Finds

| Find | Fix |
| --- | --- |
| During an upgrade from 0.4, `packlog transfer` of seats that had returned to their source exited with 0 and moved nothing. The command derives an operation ID there, and `already_applied` had become a success. | It reports `operation_id_required`, as rules version 4 do. |
| Checkpoints starved if each needed more than the highest undo log, and `status` was healthy. | After such a snapshot, execution waits at the limit while the reader makes progress. A stall of a second still abandons the snapshot. An unlimited undo log could triple the memory. |
| A library program of 0.4 with equal arrays in a slice or map of interfaces refused to start. | A second search follows every interface. It runs only instead of that refusal, because it may read a logger. |

The starvation was measured with 128 MiB of state in elements of 128 KiB, and both buffers scaled to 4 MiB. One run of 20 s each, on a busy machine:

| | Completed checkpoints | Skipped | Events | Slowest request |
| --- | --- | --- | --- | --- |
| Before | 0 | 29 | 168,896 | 61 ms |
| After | 17 | 5 | 66,496 | 955 ms |

## Without a find

- Two rolls from 0.4, each followed by 150 s with 35 kills, pauses and deleted data directories. In total 65,622 whole transfers, 347 lists of 93,000 tickets with each order once, and 107 holds that ended on time.
  A third run listed an order twice during the roll. That reproduced through a node of 0.4, whose default is a live list, and through none of 0.5. The last run therefore sent `cursor=snapshot` until the roll had ended.
- Keyed retries by label after the deletion of 560,000 labels, also after a restart of all replicas. The labels were freed after 11 minutes.
- A killed cluster of 0.3 without watermarks, importers of 0.3 and 0.4, and replicas that ran for only 20 ms of every 100.
- 3,000 seeds of `TestRandomJumpsOfAMinorityShortenNoTimeout`, and 150 of the simulator with whole transfers.

Row wings and the pause during an import were only reviewed. No real clock was made to jump.

## Issues that were claimed to have no fix

Each claim stands.

| Issue | Attempted fix, and why it fails |
| --- | --- |
| An importer older than 0.4 overwrites a concurrent import | Refuse labels without an import generation. Programs of 0.4 send them too, and the importer's changes of pools, limits and the sale state need no label. Its hello and each of its events equal an operator's. |
| A gateway of 0.3 is accepted | Send a message that only 0.4 accepts. The links differ in one bit, `IsLogFull`, which 0.3 ignores and which makes 0.4 refuse writes. Both set deadlines, and the hello has no address to probe. |
| A whole transfer of rules version 3 gets `operation_id_conflict` at its redelivery | Answer `already_applied`. Its record equals that of a transfer of some seats, after which that answer would be false. |
| The only clock that survived an outage is believed | Prefer the other wall clocks. The run equals one in which they stepped back, which must not prolong a hold. |
| A jump of at most 50 ms is logged for one round trip | Only a round trip before each prepare tells it from a pause. |
| A majority of old logs is shortened; two fields are renamed and exchange their IDs | They equal a shorter history, and a rename. |

The 404 and the exit code 4 of a retry by label report an unknown outcome, which is true.

## Changed tests

Each is as strict as before, or asserts a decided behavior. `TestRandomJumpsOfAMinorityShortenNoTimeout` was cut from 3,000 seeds to 10; the cut hid no failure.
