# 121: Compiling events before the serial stage

## Problem

Under `pipelined.json` the apply thread was 93% busy at 1.43 million requests/s: 650 ns per request, with no function above
10%. A third of it fetched the task's buffers from the decoding core, and ran the sessions.

Probes on the development machine explain the flat profile. A dependent load takes 4 ns with a working set of 256 KiB, 16 ns with
1 MiB and 166 ns with 4 MiB, so there is no usable L3. The host maps memory in 4 KiB pages whatever the guest does: one line in each
of 4,096 pages takes 18 ns, and in each of 16,384 pages 48 ns. A request moved about 26 cache lines, 9 of them its own events.

## Changes

Decode now turns a request into commands. A run of one-seat events is 64 bytes plus the holds' user data, already validated. Packs
are decompressed one at a time into one buffer that stays in the cache, and a backup writes all results to one place.

Median ns per event in `BenchmarkOnSale`, side by side on a shared machine; apply, and decode in parentheses.

| Version | 256 sessions, cold buffers | 60,000 sessions, one thread |
| --- | --- | --- |
| Before | 146, 140 (36) | 121, 115 (31) |
| Commands | 124, 119 (44) | 108, 104 (41) |
| Second series: commands | 126 (45) | 105 (42) |
| The tickets of a run created and unlinked at once; free tickets on a stack that is prefetched | 116, 117 (44) | 108, 105 (42) |
| Third series: before | 141, 140, 142 (32) | 124, 124, 121 (30) |
| All of the above, and the compressed pack prefetched | 123, 120, 118 (39) | 108, 109, 104 (36) |

In a saturated cluster on tmpfs, apply fell from 650 to 530 ns per request and throughput rose from 1.43 to 1.70 million
requests/s (one run each). On one thread the sum of the stages is 6% lower.

## Wrong guesses

- I expected 340 ns per request. Removing loads and instructions moved their stalls to the next load, as in 032.
- Speculative store bypass is not disabled by the host: a probe ran equally fast with early and late store addresses.
- The linked free list of tickets was 8.5% of the profile in one line. Replacing it gained 7% with cold buffers and nothing with
  60,000 sessions.
