# 1263: Independent check of the repairs of the result agreement

A model-run check of 1230 to 1234. All three leads of 1234 reproduced on separate processes: 1260 to 1262.

**Without a violation, before those fixes.** Two runs of a library ledger with an archive began on 2c04144. Each had 11 restarts by
SIGTERM or SIGKILL, of which 4 reverted a replica to 2c04144. The second had `retention_bytes` of 16 MiB, and 20 MiB of requests during
each of two outages. After each restart, every result and each replica's feed had the expected balances.

**Only read.** The heartbeat's body (1230), the comparison of a diverged backup (1232) and the rollback experiment (1233).

**Changed tests.** None. The rollback experiment of the simulator covers more ops than before.

**Leads, from reading.**

- `empty-ranges.json` can still cover withheld ops, so a diverged recorder that omits a change may make a consumer skip it.
- A diverged ticketing replica can archive its checkpoint, as can any replica whose state differs before its results do. `restore` and
  `tail --archive` may start from it.
