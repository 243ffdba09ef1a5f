# 263: Refusing a second bootstrap, and what `dev` may change

## Problem

A second history under one cluster ID makes a 2d8a5a7 consumer skip sales (165). `packlog dev` began one whenever `data/` was
missing. It also treated any directory as its own.

## Decision

A bootstrap of empty replicas is refused if any trace of a history exists. There is no override, since a new cluster ID
costs one `packlog init`.

| Trace | Lasts until | Note |
| --- | --- | --- |
| `bootstrapped-CLUSTER_ID` beside the cluster file | It is deleted | A key in the cluster file would be fatal to 2924e55. |
| A watermark | A reboot | A start on an empty disk deletes the value, but its slot stays nonzero. The file alone proves nothing: a new replica creates it. |
| An archive | It is deleted | Its files name a history and no cluster, so any file counts. |
| A standalone gateway that has known a primary | Its restart | |
| The log of `dev` | It is deleted | For directories of earlier releases |

`dev` tests the locks of the data directories and watermarks before it writes the cluster file, and restores that file after a
failed start. Probing the ports was rejected: they may belong to another program, and a paused replica does not answer. So a
standalone gateway that runs without any replica is not detected. Only the start that begins the history creates the sample venue.

The four tests of `bootstrap_traces_test.go` saw "has begun history" before the change. The five of `dev_test.go` saw a
rewritten cluster file and a deleted watermark, no start after `sale pause` or after a failed start with `--set`, sample sections
in the user's show, and a running second history.
