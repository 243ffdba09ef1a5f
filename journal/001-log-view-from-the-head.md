# 001: log_view is the view of the head prepare

## Problem

In VSR a view change picks the log with the highest (log_view, op). `log_view` may only be raised once
the whole log of that view is installed, and the old log has to be kept until then: the 2012 paper
truncates first and loses acknowledged ops. A replica that is gigabytes behind cannot hold two logs,
and the recovery rule ("adopt the log with the highest (log_view, op)") has the same need.

## Options

1. **TigerBeetle's way.** `do_view_change` carries a header suffix with presence and nack bits, the
   superblock stores the headers of the view, and bodies are repaired backwards along the checksum
   chain. It needs a fixed pipeline (8 there; ours is bounded in bytes and reaches thousands of
   prepares over a 10 ms round trip) and a slot-addressed WAL (ours has variable-length records).
2. **Stage the new suffix, then switch atomically.** Needs a second log area and a second kind of
   recovery. Not built.
3. **Derive log_view from the head.** The new primary opens its view with an empty prepare and counts
   an acknowledgement only for a prepare of its own view. This is Raft's commit rule inside VSR's view
   change. Chosen.

With 3, one lemma covers everything: a replica may always move towards a later log one prepare at a
time, truncating only at a conflict. View change, repair and recovery share `repair.go`, and a crash at
any point of it is harmless. No `start_view` message with a log is needed; the primary's first message
in normal status is the signal.

The cost is one extra round (the empty prepare) before an op of an old view commits, about 0.4 ms on
one machine. The first client prepare is pipelined behind it, so the stall does not grow by that much.

## Every message carries the sender's state

Acknowledgements, votes, heartbeats, clocks and state hashes are fields of one 216-byte header. A lost
message is made up for by the next one of any type, so there is no retransmission logic per type, and
the primary never resends a prepare: a backup sees the primary's head and repairs.

## Wrong guesses

- The new primary first waited until it had the latest log among *all* replies. The scripted test
  "primary whose prepares are lost" showed that an old primary with a broken bulk link then blocks every
  view change, although the other two form a valid majority. It now accepts any majority whose logs it
  covers.
- The durable view was first `max(metadata, view of the last synced prepare)`, which saves one write.
  Truncation or a checkpoint install can then erase the only record of a view. Guarding both was more
  code than the rule that replaced it: no prepare is written before the metadata holds its view.
- `recover --trust-disk` was first ignored in normal status. A primary whose two backups were erased is
  still in normal status, and is exactly the disk to vouch for.
