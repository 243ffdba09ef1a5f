# An independent check of the registry, scopes and limits

About 15 minutes on real processes, each node with its own directory: every scope over HTTP and a part over the binary protocol, a kiosk
against another's order, lowered limits and an expiry under open connections and streams, an event log, erased disks, a restore, a replaced
authority, two operators, and a rolling upgrade from 0.4. Clients of 0.4 and 0.5 sent 120,540 holds while all nodes were killed and the
scope and the rate changed. None of the 8,286 that were "not applied" existed, and all acknowledged ones did.

| Find | Fix |
| --- | --- |
| `--reservations own` was the default. With one credential per server, as the manual of 0.4 permits, a redelivered confirmation got `channel_mismatch` for a sold seat, and no lookup showed it. That appears only at a failover, a rotation or a restore. | The default is that of 0.4. A kiosk names its scope. |
| A kiosk lost its reservations with its token, and in a restored cluster. | Its ID follows its name, as its idempotency keys do. A collision takes the next hash, so the signed change records the ID. |
| Two operators could give two names one ID, and so one owner. | Nodes refuse both, whatever the order of the changes, and the commands name them. |
| A second operator revoked with the removed authority. With the new key, `sync` reported success and `revoke` a revoked name, but all nodes accepted the token. | Each command signs such changes again. |
| A credential that the old key issued between `--finish` and the copy of `authority.crt` stayed valid, and the first operator could neither list nor revoke it. | A node drops that change. |
| With `--shows`, `packlog confirm --reservation ID --show N` failed at its lookup. | The command omits the list of seats. |

That `add` and `revoke` need `authority.key` stays: the error is immediate, and users gain a revocation without copies.
A binary client of 0.4 reports a scope's refusal as an unknown outcome, which is safe.

## Changed tests

- **Missing ops during an upgrade** are a notice instead of a problem. That is right: the rolling restart waits for each problem to end, and only its
  end settles this one. The new test also checks the text, and the problem after the last replica.
- **The clock.** The known bug's test was first deleted with an argument that did not cover its own readings. [Entry 2300](../2300-rebooted-wall-clocks-and-a-pause.md)
  restored it, with an exact expectation. Its argument holds for an error below both the pause and the downtime. The next 1 s is a chosen tolerance: an error of 5.5 s
  loses a pause of 5 s. The guarantees required *all* wall clocks to be slow, but of five replicas three slow ones and a right one lost 2 s. They now name the majority.
