# 009: Self-clocked packing against a timer and against no packing

The brief claims that a fixed fill timer is wrong at both ends (F1). Entry 051 has the gateway's side; this is the whole
cluster. `on_sale` with 6,000 clients and `--rate`, 32 vCPUs, one short run per cell: p50 / p99 ms (requests per prepare).

| Policy | 50/s | 5,000/s | 50,000/s | 200,000/s | 400,000/s |
| --- | --- | --- | --- | --- | --- |
| Self-clocked, depth 1 at gateway and primary | 1.09 / 1.5 (1) | 1.29 / 2.4 (4) | 2.6 / 4.0 (33) | 4.3 / 9.6 (172) | 8.6 / 18.6 (461) |
| Self-clocked, depths 8 and 4 | 1.08 / 1.7 (1) | 1.19 / 3.0 (2) | 2.3 / 4.0 (16) | 2.6 / 8.6 (64) | 12.0 / 172 (323), disturbed by the host |
| Self-clocked, depth 32 | 0.99 / 1.4 (1) | 1.06 / 1.9 (2) | 1.8 / 3.4 (12) | 2.4 / 7.4 (40) | 5.6 / 21.4 (69) |
| 20 ms timer at the gateway | 20.8 / 21.6 (2) | 12.5 / 22.0 (101) | 14.8 / 22.0 (440) | 12.2 / 18.7 (455) | 16.2 / 28.5 (530) |
| One request per prepare | 1.02 / 1.5 (1) | 1.11 / 1.9 (1) | ends at 24,000/s | ends at 21,000/s | not run |

```mermaid
xychart-beta
    title "p50 in ms, cut at 25: depth 1, depth 32 (lowest), 20 ms timer (flat), one request per prepare (steep)"
    x-axis "requests/s" ["50", "5,000", "50,000", "200,000", "400,000"]
    y-axis "ms" 0 --> 25
    line [1.09, 1.29, 2.6, 4.3, 8.6]
    line [0.99, 1.06, 1.8, 2.4, 5.6]
    line [20.8, 12.5, 14.8, 12.2, 16.2]
    line [1.02, 1.11, 25, 25, 25]
```

- The timer costs 10 to 20 ms at every rate. It does not overflow here, because a pack is also cut at its size limit.
- One request per prepare is as fast as packing up to 5,000 requests/s and collapses at a sixteenth of the peak. Its switch
  at the primary was commit b751fe3, and is removed. `gateway.fill_delay` stays: the F3 test builds its
  5,000-request prepare with it.
- Depth hardly matters beyond the first few. Depth 32 gains up to 0.5 ms below peak and costs 1 µs of replica CPU per
  request at peak (10.0 against 8.8 in another series), where it gained nothing: 11.0 / 27.4 against 9.3 / 24.6.
