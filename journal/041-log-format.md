# 041: Log format

The log must replace a suffix atomically, reuse files without reviving their old records, tell a torn write from
a corrupt acknowledged one, and do it all with one write and one sync per append.

## Options

| Option | Why not |
| --- | --- |
| Fixed slots with a second ring of headers, as in TigerBeetle | Two writes per prepare. With 1 MiB slots and prepares of 30 to 60 KB, 4 GiB would retain a second. |
| Overwrite a replaced suffix in place | It rewrites a block that holds synced records, and a crash can mix the two suffixes. |
| A table of segments in the metadata | Two more syncs at every segment switch. |
| A header block per segment | One corrupt block hides a whole segment, and with it the proof that anything was lost. |
| Every record repeats its segment's descriptor (chosen) | 136 bytes per prepare, 0.3% at peak. |

A truncation is a new segment that voids the later ops of the earlier ones. Replacing a suffix, a state transfer,
a start and a retry after a full disk all use that one mechanism. It wastes the rest of a segment each time.

## Torn or corrupt

Each record names the op that was durable when it was written. An unreadable op at or below any such value is
corrupt; otherwise it is torn. Only the last write has no later witness. A second write after each sync would
supply one, at twice the disk operations. It is not needed: a replica whose last write has vanished is an old
disk, and the rule for old disks covers it. A clean stop writes a marker, so `verify` sees all corruption then.

Finding witnesses means searching for record headers behind the damage, among bytes that clients chose. A forged
header could void the log, so headers carry a random secret of the directory.

## What the tests found

- The first format kept a truncation only in the segment that made it. Truncating that one file to zero bytes
  (seed 238 of `TestOneFaultIsHarmlessOrReported`) revived a replaced op below the checkpoint, where no chain is
  checked, and `Read` returned it. Each segment now repeats its predecessor's truncation too. Afterwards 20,000
  seeds of each of the four faults passed. Losing two adjacent files can still undo a truncation; the checksum
  chain in the repair, the replay and `verify` then detects it.
- Building an old segment's index on first use went through the recovery's read, which syncs. A read could then
  consume a sync error that belonged to a writer. Only recovery syncs now.
- One failure was the test's own: it misdirected the closing marker onto the last record, which destroys the
  last two writes and leaves no witness. The fault now precedes the marker.
