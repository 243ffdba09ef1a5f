# 2270: An independent check of keys, ended holds and actors

## Wrong answers

All are fixed, each with a test that failed before. The first three came from reading the code. The simulator's new seeds with credentials reproduce the first in 2 of 60.

| Find | Fix |
| --- | --- |
| A batch was logged before its actor's name, so the feed could show `?`. The primary had not logged the pack with the name, or rules version 4 had started between packing and sending. | Each pack has the name until one copy is committed. A batch that is packed without a name has no actor. |
| The status of a forwarder that had not yet committed rules version 4 made a gateway remove actors and their limits. | A gateway never goes back. |
| An ID that a restored cluster gave to another credential renamed the earlier changes, and inherited their reservations. | Another name starts another actor. |
| A kiosk with another ID after a restore got `channel_mismatch` for its sold seats. | Owners are compared by their logged names. Taking IDs from the state would make `credentials add` need a majority. |

## Real processes

Each run took one to three minutes, on a loaded machine.

| Run | Result |
| --- | --- |
| Twice: 0.4 with live keys, a rolling upgrade, a full pool, a raise, `max_keys`, `max_held_seats`, pauses, kills of one and of all nodes, and an empty disk. 62,822 HTTP writes, each followed by a replay of a random earlier key. | No replay differed, and no refused write was in the feed. `tail`, HTTP, the archive and a consumer of 0.4 agreed on each change, and the feed had the right credential, class and operation ID. |
| A restore of the second | 200 of 200 keys, some from 0.4, gave their first results. |
| A build with 2,400 `ended_holds`, client clocks from -7,190 s to +700 s, and three kills | None of 7,999 redelivered holds applied. No hold with a clock within 20 s was refused. |
| Two kiosks with equal hashes, added in the other order after a restore, then a revocation and a forced quorum | Each reached only its own reservation, and the feed named each correctly. |

The reply cache's trim, the eviction of sessions and the reserve of `tickets` were only read.

## Changed tests

Each is as strict as before or follows the decided behavior. The former known bugs now need two credentials, so a cluster without TLS has no shares.
