# 815: An independent check of 790 to 809

A model-run test on real processes found 810 to 813. The layout, hook, metric and huge page changes were only read.

**`results-digest`.** Three event logs under load took 258 faults: kills of one or all replicas, pauses, erased and old
disks, a corrupt or a peer's digest file, and kills of all with lost watermarks and a zeroed digest file, which stood in
for a power loss. One cluster switched replicas between 2c04144 and this build, and both builds restored its backups. A
fourth had four state transfers. The digest stopped no replica. The two feeds that were read had all 30,891
acknowledged requests.

Of the earlier runs, three ended at a backup that the script had set up wrongly. In another, a replica of 2c04144 shut
down as after a signal, whose sender was not found. In another, `append` found no listener just after the start of a
restored cluster; the script does not wait for one.

**Op 1 after a restart.** Four spare segments of at least 4 MiB count against `retention_bytes`, and a restart ends a
segment. With 16 MiB the next checkpoint therefore recycles that segment, however short it is. With 24 and 32 MiB, and
in a default event log, the first event stayed. The behavior is unchanged, and the reference now states it.

**Changed tests.** `loadLeases` had asserted the bug of 791, and its other cases are unchanged. The simulator's test of
state reads is stricter without its cap. Both are accepted.

**Not shown.** The view change before Linux 6.4 (808) cannot occur on the tested kernel, 7.3, and still has no test.

**Read, not run.** A backup replica records results that no client received. If it ran a wrong build briefly, it refuses
the correct one until `results-digest` is deleted, as its message offers.
