# 082: Power loss on real processes

## Problem

SIGKILL loses nothing that a process has written: the kernel still has it. A `power_loss` fault must discard what was not synced, or a missing sync passes every test. `kill` in the same run must keep it.

## Options

| Option | Why not |
| --- | --- |
| `dm-flakey`, or a FUSE file system | Needs root or a device; `go test ./...` must run anywhere. Not built. |
| Buffer writes in the process until they are synced | A plain kill would then lose them too, so the case "unsynced but visible after a restart" would never occur. Not built. |
| Write through, and keep an undo log outside the process (chosen) | Each write costs one more read and an append, so it is used only in runs that ask for it. |

After the kill, the launcher applies the undo records backwards and rebuilds the directory from the listing of the last directory sync. Hard links keep removed files alive until then. A property test compares this with a model over random writes, syncs, renames, removals and restarts.

The first sketch mirrored the durable directory as hard links by name. A kill in the middle of updating that mirror could leave one file under both its old and its new name, which no real rename does. One listing file, replaced atomically, has no such state.

It discards all unsynced writes. Keeping a random part, and tearing blocks, is left to the simulator's file system, where a failure can be replayed.

## Partitions and ports

The partition is a bit matrix in a file that all processes map. A control pipe could not reach a paused process, and would have to be replayed to a restarted one.

The launcher holds each port with a socket that is bound with `SO_REUSEADDR` but does not listen. The node can listen on it, nobody else is given it, and connections are refused while the node is down. Ports first came from the kernel's ephemeral range. Gateways also listen for UDP on their port, which a TCP socket does not reserve, so ports are now drawn from below that range.
