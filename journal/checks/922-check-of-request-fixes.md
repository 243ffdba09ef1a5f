# 922: An independent check of the fixes 640 to 672

A model-run test read these changes, and tried them on real processes. It found 915 to 919 and 921.

- **Mixed releases.** About 70 reads, writes, keyed retries and malformed bodies ran with replicas of 2c04144 or this
  build, each with a gateway and commands of either. The old gateway and commands gave equal results on both. With old
  replicas, the new commands print only a count above 63 seats, and an uncached retry for removed seats gets 410
  `unknown`. A keyed append and `tail --forget` work against old replicas.
- **Faults.** 21,691 events were appended, with and without keys, while each node was stopped and killed, and two were
  paused for 11 s. None was lost, duplicated, or logged after `not_applied`.
- **Large reservations.** Commands on 256 partly expired seats stayed within the work limit.
- **`lookup`.** It ended within 0.3 s while all its 20 seats changed continuously. Nothing bounds its repetitions.
- **A cost of 652.** With 32 readers of a show of 100 sections, one run had about half the rate of 2c04144. A paused
  backup delayed these reads by 3.2 s instead of 0.2 s. None failed.

**Changed tests.** `TestChangeLines` only gained two cases. The reference model adds the digest, and keeps every other
field. Neither is weaker.

**Not tried.** Releases before 2c04144, the TypeScript client, and a stream during a replacement of the authority.
