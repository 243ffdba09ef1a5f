# 9052: Three leads about stores, pins and restores

A model-run test tried each on real processes with an event log. None lost data or gave a wrong answer. [9050](9050-corrupt-base-was-not-replaced.md) and
[9051](9051-rehearsal-marked-the-original-as-pruned.md) are the two leads that did.

| Lead | Test | Result |
| --- | --- | --- |
| An emptied replica adopts an unmounted mount point as its store | A replica with a store of its own started with an empty data directory, and an empty directory at the store's path. | It wrote nothing there, since it creates no ID before it has caught up with the catalog. `status` was degraded and named the store, and was healthy once the store was back. |
| The deletion of a pin trusts the replica's own catalog | A rehearsal committed a prune and deleted its pin. A forced quorum from an older disk then undid that prune. | The fork created the pin again, and served every event. Until it runs, the original may prune those ops, which the rehearsal had given up by a commit. Two running forks of one cluster share a pin; that was not tried. |
| `restore` copies a corrupt checkpoint | The checkpoint before the first op of a pruned store was corrupt. | `restore` refused, with and without a backup, and copied nothing. With a second store it copied the intact one. Only with `--allow-missing-events` did it copy the corrupt one, and a read of those events then failed. |
