# 5180: Faults at the peak

**Problem.** `failover` met 7 or 8 of 12 criteria, and `tour_faults --gateways 6` (T17) 1 or 2 of 6.

## Changes

| Change | Method | Its own gain |
| --- | --- | --- |
| A direct read of 32 KiB or more goes through a resident huge page. Reads had the defect that [124](124-huge-page-writes.md) fixed for writes. | Log writes of 32 KiB beside a reader of 1 MiB; the variants alternated every 100 ms. Two runs on a busy machine. | Median write in ms: 0.69 and 0.46 alone, 1.35 and 0.87 before, 0.98 and 0.63 now, at the same read rate. |
| The source of a state transfer sizes each response once. | | Not timed |
| The benchmark's six gateways share 8 CPUs instead of 12, and its generator has 10 instead of 12. Five replicas needed 10 CPUs and had 8. | The first 20 s of T17, on tmpfs | A p99 of 6 to 11 ms per second. It had been 22 to 103 on the disk. |
| An expired request gets `gap` instead of `busy` ([5040](5040-check-of-the-late-changes.md)). | All replicas paused for 9.5 s, with 64 pipelined clients beside HTTP. Three simultaneous pairs on an overloaded machine. | Longest wait of the requests of the pause's last 0.5 s: 1,763, 2,024 and 1,145 ms before, and 978, 1,331 and 694 now. |
