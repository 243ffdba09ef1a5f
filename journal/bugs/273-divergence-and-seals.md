# 273: A diverged replica at a restart, and replicas that stop in turn

## Divergence

A replica halted only when it conflicted with a peer that had committed in the latest view. After a restart of all replicas there is no
such peer. If the diverged log was the longer one, the other two gave up their views because it had executed more, and it could commit
nothing in its own. Nothing was logged.

Each replica now compares every peer's committed log with its own, logs a conflict, and ignores a conflicting peer that is ahead, apart
from its view number. The majority then starts a view, and the old rule halts the minority.

`TestDivergedReplicaHaltsAtARestartOfAllReplicas` has 24 pairs of logs and allows 1 s. On the code of 2924e55, 7 failed.

Ignoring every conflicting peer failed 12: a replica that is behind learns of the conflict only from a repair response.

## Seals

Stop replicas 0, 1 and 2 in turn, and start 0 and 1. Replica 1 has sealed its directory with witness 2, so they wait, where 2d8a5a7 served.

| Option | Verdict |
| --- | --- |
| Keep the watermark beside the seal | To 0 and 1, this run equals one in which a copy of 1 has since served with 2 ([167](../167-sealed-stop.md)). No rule can serve in the first and wait in the second, so it loses acknowledged requests. |
| Bind the seal to the machine or to the inodes | A cloned virtual machine and a block-level snapshot keep both. |
| Seal only in a container or during a shutdown | Safe, but a stop followed by a reboot then waits, which 2924e55 serves. |
| **`replica.keep_watermark_at_stop`** | Only the operator knows whether the watermark will survive. It is off, because restarting a member of a bare majority happens during a sale, and stopping a whole cluster does not. |

The counterexample to keeping both, in which replicas 0 and 1 see exactly what they see in the harmless sequence:

1. Replica 0 stops. Replica 1 stops, seals its directory with witness 2, and keeps its watermark.
2. A copy of that directory starts on another machine. Replica 2 accepts the seal, and the two acknowledge a sale. Both stop.
3. Replica 0 and the original replica 1 start. Each has a watermark and confirms the other, so they sell that seat again.

The model finds this kind of run with two faults: "seal keeps the watermark" in `TestGenerationModelFindsTheViolationOfEachWeakening`.

So by default this sequence still waits for replica 2 or for `recover --trust-disk`. The runbook stops all replicas at once, which seals nothing.
