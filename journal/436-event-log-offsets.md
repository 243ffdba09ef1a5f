# Offsets of the event log

## Problem

An append must return the offset at which its event is read. Users expect 0, 1, 2 and so on. The change feed, which has the
retention, the archive, the failover and the named consumers, addresses `HISTORY-OP-INDEX`.

## Options

| Option | Result |
| --- | --- |
| Integer offsets | Rejected by reading. A read needs an index from integers to ops that also covers the archive. After a restore, new events get the integers of lost ones, and a consumer that had read those skips the new ones without an error. |
| Feed offsets only | A reader cannot count events, and a checker cannot see a gap between two ops. |
| Feed offsets, and a dense sequence beside them | Chosen. The state is one counter, and the default feed delivers each event with its result. |

A result holds the op, the index, and the sequence of the op's first event. Only the index changes within an op, and it lies
where the compression predicts an increment.

## The history

A state machine cannot know the history ID: replicas draw it outside the log. A status call would need a role that a writer
lacks. The gateway knows it and serves one history only, so the welcome carries it. Released clients refuse a longer
welcome, so ticketing clusters omit it.

## Restore

The first guess was that backup and restore needed no work. They restore the state, which here is the counter, so a restored
cluster served no earlier event, and nothing could read the archive that held them. Serving the old files from the new
history would have to stop at the restored op and follow chains of restores, inside every replica. `packlog tail --archive`
executes the archive offline instead, with the original offsets. It must execute, because the log also holds the resent
copies of requests.
