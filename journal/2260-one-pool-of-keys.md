# 2260: One pool of keys, and shares of sessions

**Problem.** Keys had a main ring, one ring per raise, four reserves and a ring of rejections, each with its own index. A keyed request
probed up to 22 of them. A raise added nothing for rejections, which are nine in ten holds of a tour. One credential could fill any ring.
The refusal said that the write needs no key, and then that its outcome was unknown and it should be repeated with the same key.

## The pool

| Option | Verdict |
| --- | --- |
| One ring of the ceiling's size | Its head walks through all 15 GiB, whatever the use. |
| Buckets for the ceiling | 1.2 GiB, written at random |
| A ring over a table of reused pages, with linear hashing | Chosen. Memory follows the use, a raise moves nothing, and an insertion splits at most one chain. |

It costs 19 GiB of address space, because the old rings stay to replay old logs. They answer for their keys until those expire.

Results lose their zero words. A rejection takes 48 bytes instead of 64, and each further rejected event 9 instead of 32. Reaching 32 bytes
needs a shorter key or digest, which would weaken the check for a reused key. A one-event result with more than six words that are not zero
takes 80 bytes; no sale has one. The default holds 21,000 rejected holds per second instead of 6,300, by calculation.

The classes became thresholds on one sum. A fixed share per credential wastes the table when there is one credential, and means nothing for
100,000. "Leave as much free as you use" alone halves the capacity of a single one. So that rule applies only beyond the limit.
Many credentials that flood one after the other can still exhaust that space; `max_keys` bounds them.

A full table proves that no *earlier* copy has applied. A resent pack can still apply later, so the gateway reports whether it sent one copy,
and only then is the outcome `not_applied`.

## Sessions

An overflow session is evicted by the count of its credential's *overflow* sessions. Counting all sessions would let a flood of 65,536 evict the
clients of a credential that has a million.

## The reply cache

Free segments are part of the state's hash, so releasing them is a logged decision: every 10 s the free list is sorted and its end is cut off,
and each prepare zeroes 256 segments. The first version released nothing while the sessions stayed active, because each took back the segment that
it had just freed. Segments beyond the needed count now go to a second list, which is used only when the first is empty.
