# 3170: The PostgreSQL sink and the feed's filters

**Problem.** Every user wrote a consumer to get sales into a database. One in Python read 192,000 changes/s, and the feed could be split only by show. The target is 500,000 stored changes/s, exactly once.

## Rate

`go test ./test/interfaces -run '^$' -bench PostgresSink` copies a backlog of 4,000,000 changes into PostgreSQL 15 with default settings, and checks the counts. A row has 21 columns and about 260 bytes.
Each figure is one run on a shared machine.

| Design | Changes/s |
| --- | --- |
| Binary `COPY` on one connection, with the next chunk encoded meanwhile | 469,000 |
| Three connections that copy concurrently and commit in order | 918,000 |

One transaction has one server process, so parallel copies cannot share it. Each chunk has its own instead, and its commit requires the offset of its predecessor. That same comparison covers a commit whose outcome was unknown.
The rows are encoded by hand because `pgx.CopyFrom` takes each field as an interface value; that alternative was not timed.

**No table of seats.** An upsert per change would put a B-tree and dead rows in the path, so `tickets` is a view. It costs about 20 s over those 4,000,000 rows. A maintained table was not built or timed.
The view keys a ticket by show, section, index and reservation, which works for seats and pools alike, since a snapshot does not say which a section is.

## Fencing and histories

The latest sink writes a random token, and each transaction locks and compares it last. A session's advisory lock would have let a paused sink block its successor.
Each row has its history, and the feed's status now lists restores as well as forks. So the lost rows are those outside every kept range, also after a restore of a backup that is older than an earlier restore.

## Filters

A filtered block keeps its header and adds a bitmap, so offsets do not depend on the filter. Zeroing the omitted records would have needed no new flag, but the compression stores each word that differs from the previous record's.
The client applies the same filter again, so a replica of 0.4 gives the same result.

Partitions are by section. By show, one hot show would stay on one consumer. By reservation, the expiry and the next hold of a seat would be in different partitions.
