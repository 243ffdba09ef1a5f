# Speed of execution

## Problem

Apply is the cluster's serial section. 2.5 million requests/s is 11 million events/s, so it may take 80 ns
per event with some slack. The first version took 320, plus 70 for decoding and encoding.

**Result: 95 to 120 ns per event, so the target is missed**: that limits one apply thread to 1.9 to 2.3 million
requests/s. The profile of a real replica under `pipelined.json` agrees, at roughly 100 ns.

## Roofline

Probes on the development machine (Zen 5 at 3.3 GHz, virtual, shared): a load that misses the 1 MiB L2
cache takes 160 to 200 ns even with a 4 MiB working set, and 350 ns with 1 GiB (570 without huge pages).
Perfectly prefetched random lines take 8 to 11 ns each. An event touches about 3 random lines and 2.5
sequential ones, so memory alone allows about 40 ns, and one unprefetched miss per request adds 60.

## Changes

Median apply time in ns per event from `BenchmarkOnSale`, versions run side by side three times. The
machine had 10 to 60 runnable threads, so compare within a row only. The inventory's own changes, which
gave the largest part (about 220 to 125), are in journal/022-inventory-prefetch.md.

| Change | Before | After | Case |
| --- | --- | --- | --- |
| Three stages, so that decode and encode can leave the serial thread | | about 47 less | The two stages' own time |
| Prefetch the decoded events | 298 to 299 | 244 to 258 | Staged; no change on one thread |
| Prefetch results, batches and outcomes too | 244 to 258 | 231 to 232 | Staged; costs up to 6 on one thread |
| Release replies by count, without reading the next block | 72 to 74 | 45 to 47 | 256 sessions, no inventory |
| Prefetch the last block, and only the used part of the first | 45 to 47 | 37 to 38 | The same; 3 worse with 60,000 sessions |
| Inline reply and segments instead of blocks (journal/034-session-storage.md) | 175 to 181 | 133 to 140 | 256 sessions in bursts |
| | 119 to 121 | 118 to 119 | 60,000 sessions |
| Inline the inventory's `mutate`, which was 7 over the compiler's budget | 113 to 118 | 104 to 105 | 60,000 sessions |

## No gain

| Attempt | Result |
| --- | --- |
| Profile-guided optimization, `GOAMD64=v3`, no bounds checks | 120 to 126, 119 to 127 and 116 to 122, against 122 to 128 |
| `PREFETCHNTA` for events, results and sessions | 133 to 135 against 131 to 135 |
| A different cache line offset for each array, against set conflicts | 131 to 135 against 131 to 135 |
| Session prefetch distances of 4 and 2 instead of 12 and 6 | Within noise |

## Wrong guesses

- The first benchmark generated traffic between prepares. That left every cache cold and made sessions look
  like 57 ns per event at 250,000 sessions; back to back they took 33.
- The benchmark interleaved its 256 clients evenly. Real pipelined clients send and acknowledge in bursts,
  and only the profile of a real cluster showed 22% of apply in releasing replies. The benchmark has
  bursts now.
- Moving decode to another thread first made apply 75 ns slower, more than it saved, because the events
  arrived from another core's cache. `tasks=16` in the benchmark reproduces that.

## What remains

With the block cache, deleting all session code from apply saved 22 of 132 ns, which bounds the gain of a
fourth stage for sessions. That stage needs two writers in the state store and a drained pipeline at each
checkpoint, and was not built. About 70% of apply is the inventory, and about 45% is prefetching, which
does not overlap with execution while it runs in passes.
