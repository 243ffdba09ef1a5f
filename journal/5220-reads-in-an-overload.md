# 5220: Reads waited for the commits of an overload

**Problem.** In the [tour on separate machines](checks/4200-tour-on-separate-machines-again.md), reads of maps and counts had a p99 of 450 ms to infinity, against 100.
Neither the gateways nor the backups lacked CPU time for them.

## Causes

1. A backup executes before the commit, so each read of its state waits for a commit: 100 to 400 ms in the opening.
2. That wait counted as the view's age, as did 200 ms for the backup's lag and up to 200 ms in which other nodes had shared the view. A node served it until 500 ms.
   A node also had one query in flight, so a refresh took up to two commits. From a commit time of 150 ms on, even the requests for a hot show waited.
3. Only a request started a refresh. With 40 gateways, most shows have under 4 requests per second on each, so many of them found an expired view and waited for a commit.
   One machine hid that, because its two gateways have 20 times the rate.

## Changes

- A replica records the last time at which its primary's commit was still within the state that it read. A state that was ahead of the commit is 5 to 30 ms old when the gateway gets it,
  however long it has waited. That time replaces the allowance for the lag, so a node serves a view for 700 ms. The other 300 ms cover a deposed primary, which the simulator checks.
- A node refreshes up to 128 shows every 250 ms, until 5 s after their last request, with up to four queries in flight. After 150 ms without an answer, the next query goes to another backup.

Not chosen: reading the committed state instead, which needs a second copy; and views that the replicas refresh by themselves, which leaves a paused backup to a timeout.

## Result

The reproduction is `tour` at 3,000 requests/s with one gateway, its share of 500 reads/s, and `slow_disk` of 150 ms on all replicas. Writes then have a median of 240 to 320 ms.
On a machine with a load average of 200, the reads' p99 was infinite before. It was 465 ms in a run in which writes stalled for up to 4.7 s, and 2.1 ms in the next.
The first read of a show on a node still waits for one commit.

**Cost.** A show with one request gets 20 refreshes.
