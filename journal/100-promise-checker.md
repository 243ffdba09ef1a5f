# Checking the promises from outside

## Problem

The simulator and `packlog bench` were written with knowledge of the implementation, so they can share its
misunderstandings. `test/promises` was written from the brief and `docs/` alone. Its README lists the promises.

## Options for the checker

| Option | Verdict |
| --- | --- |
| Porcupine, one register per seat | Not built. Chains, pools and multi-seat holds cross seats, expiry depends on logged time, and 5% of the requests have an unknown outcome and stay open for the whole search. It also cannot see a repeated hold, which changes nothing. |
| Order by `Result.Sequence` | Kept as a cross-check only. Requests without a reply have no sequence, and they matter most. |
| Order by the change feed, with markers | Chosen. Each request holds and releases a unique pool ticket, so each execution is visible, a second one too. Verifying a given order needs no search: 114,000 requests take 3 s. |

The feed is a claim, not an oracle: its order must explain every result, respect real time and agree with the sequences,
each replica's own stream, the snapshots and the final lookups. Reads have no marker, so that they stay reads.
Each gets the earliest log position that has its value.

## Does it detect anything?

- 28 corruptions of a real record each fail the expected check (`check_test.go`).
- A real loss: `roll_back_witness` with `packlog recover --trust-disk` on the rolled-back replica, which the runbook
  forbids. 13 of the 17 checks failed, among them `durability`, `majority`, `single_owner` and `replica_logs`.

## Findings

1. **A gateway that can hear but not send keeps its clients.** `cut_one_way` found it with 3 and with 4 replicas. The
   gateway received the primary's status, so its heartbeats told the clients to stay, while its packs never arrived. A
   client was unserved for the whole 90 s beside a working majority and healthy gateways. No answer was wrong. A path MTU
   black hole has this shape. The test is `-faults gateway_cannot_send`, and [054](054-gateway-that-cannot-send.md) has the fix.
2. **An `extend` that postpones nothing returns `repeated`** and has no change in the feed. The model expected `ok`, as the
   documentation implied. The behavior is sensible, so the documentation was corrected.
