# 122: Predicting the next seat in compressed packs

## Problem

Three replicas on one disk write 3 × 256 bytes per request. Three synced streams of 1 MiB writes reached 1.96 GB/s in all when they
overwrote and 1.39 GB/s when they extended their files, so the disk alone ends at 1.8 to 2.5 million requests/s.

Of the 256 bytes, about 180 are random: user data and IDs. The largest remaining part, 36 bytes, was the first word of every event,
which holds the seat and so always differed from its predecessor.

## Change

The codec compares that word with the previous one plus one seat. It is one vector addition per element.

| Bytes per event | Before | After |
| --- | --- | --- |
| 450 holds (`BenchmarkCompression`) | 51.1 | 44.9 |
| The on-sale mix with headers, one pack in five raw (`BenchmarkOnSale`) | 72.1 | 67.4 |
| Its results | 12.7 | 10.5 |

The times per event did not change beyond the noise. The price: events that repeat the *same* seat index, such as best available
holds and pool tickets, and consecutive rejections take 8 bytes more each, and the codec now knows one field of an event.

Not built: a variable-length trailer, which could save 12 of its 20 bytes but gives up fixed entries (030).
