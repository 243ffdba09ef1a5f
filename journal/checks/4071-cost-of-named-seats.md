# 4071: The cost of named seats

**Problem.** Apply takes twice as long for a request of `on_sale` as in version 0.4, and bounds the rate of `pipelined` ([3040](../3040-tail-of-the-on-sale.md)).
**The goal of halving it is missed.** The kept changes add up to about 9% for `on_sale`, 14% for `pipelined` and 3% for the tour.

## Method

Logs of `on_sale`, `pipelined` and `tour_pipelined --packs` were recorded, with 4.4, 7.4 and 12.1 million requests. The versions replayed them in turns of 50,000 requests on one CPU, timed
by the thread's clock, while another thread decoded. Two copies of one version differed by 2%. **Every kept version gave the same digest of the results and the same state.**

## Profile and roofline

No function but the prefetch loop (8 to 12%) has over 6%. So parts were removed one after another, from the replay of `on_sale`:

| Part | ns per request |
| --- | --- |
| The change records and their digest | 72 |
| The reply cache | 64 |
| The results' buffer and digest | 26 |
| Ended holds | 126 |
| The rest: seats, tickets, reservations and their prefetching | 410 |
| All; without the state machine's prefetcher | 698; 1,596 |

A request prefetches about 28 addresses. At 5.8 ns each ([3000](../3000-prefetch-pipeline.md)) that is 160 ns, and an estimated ten mispredicted branches add 115.
So the roofline is about 275 ns, and 2,500,000 requests/s leave 400. **Even without the first four rows, apply would miss that.** Each of them carries a guarantee.

## Attempts

Each cell is the ns per request before and after that change alone.

| Attempt | `on_sale` | `pipelined` | Tour, first second | Tour, later | Kept |
| --- | --- | --- | --- | --- | --- |
| A block's change records are copies of its first | 748 to 747 | 747 to 730 | 639 to 610 | 373 to 378 | Yes |
| Without a consumer, hash and discard the records every 16 requests | 747 to 748 | 730 to 705 | 610 to 619 | 378 to 375 | Yes |
| Prefetch what the eviction of an ended hold reads | 748 to 731 | 705 to 703 | 619 to 617 | 375 to 381 | Yes |
| Load the commands two groups ahead | 731 to 726 | 703 to 691 | 617 to 626 | 381 to 376 | Yes |
| `PREFETCHW`, timed with results that another thread encodes | 777 to 733 | 728 to 679 | 671 to 663 | 372 to 359 | Yes |
| Prefetch the user data digests of a confirmation | 726 to 726 | 691 to 691 | 626 to 645 | 376 to 381 | No |
| `PREFETCHNTA` for the reply cache | 753 to 755 | 671 to 681 | 656 to 665 | 372 to 379 | No |
| Groups of 40, and a round every 6 requests | 753 to 735 | 671 to 669 | 656 to 656 | 372 to 365 | No: within the noise |
| Groups of 12, to fit the L1 cache | 783 to 858 | | | | No |
| Large arrays start in different cache sets, and the actor is cached | 753 to 739 | 671 to 669 | 656 to 664 | 372 to 374 | No |
| Profile-guided optimization | 762 to 704; 792 to 766 | 747 to 683 | 592 to 587 | 349 to 343 | No |

Profile-guided optimization compiles every package a second time, which took 124 CPU-seconds. The checks would pay that twice, because of the race detector, or would test another binary than the release.
In a real run it did not lower the CPU time of the replicas, the gateways or the generator by more than 1% ([4070](../4070-prepares-paced-by-execution.md)).

The wrong guess was that instructions matter: fewer of them gained little, and the largest gain came from the ownership of cache lines.

The tour's first second is as flat: 30% prefetching, 25% creating holds, 7% of it for customers, and 5% splitting buckets. A bulk split would change the state's layout for at most those 5%.
A further stage for the reply cache and the digests could save at most 90 of 698 ns, and was not built.
