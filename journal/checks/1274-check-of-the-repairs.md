# 1274: Check of the repairs of entries 1160 to 1223

A model that had not written them found entries 1271 to 1273, and fixed 1270.

**Passed on real processes.**

- Restarts in new mount namespaces: with the same container volume, with a space in its path, with a bind mount and no
  volume, and with a bind mount added to or removed from a volume's root. Removing the only mount fails the archive, as
  documented. No real reboot, systemd or container runtime was used.
- Five chains of 2c04144 with transfers, refunds and an exchange, redelivered after the upgrade. The cases of 1160 and 1161.
- Repeated and growing imports in a mixed cluster, and searches with decomposed price levels before and after the upgrade.
- Lists of 63 to 3,000 shows, also beside sales and deletions. Beside deletions, `list shows --timeout 3s` exited with 3
  after 5 s.
- The workloads of 1220 and 1221 had a p99 of 80 and 151 ms, in one run each. They got no new case.

Entries 1171 and 1172 and the TypeScript part of 1190 were only read. Entry 1191 got no conclusive new case.

| Changed test | Verdict |
| --- | --- |
| `TestPreparesExecuteBetweenSlowStateReads` | As strict or stricter. The reads, the writer and the bound of 6 ops are unchanged, and all four nodes must reach it, each within the former timeout. An error never counts as success. It fails if `maxReadGroupDuration` is an hour, and otherwise passed 4 of 4 runs. |
| The three other tests that entry 1223 changed | Stricter. |

**Open parts.** A reading found no gap in the proofs of entries 1161, 1162 and 1193.
