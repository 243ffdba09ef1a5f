# 1384: The benchmark's arrivals waited for unread replies

- **Found by:** a model-written audit. After bad runs with faults, the generator had changed in two ways ([421](../421-stalls.md)).
- **Restored:** arrivals no longer wait while a generator thread has unread replies, which had reduced the burst after a stall.
- **Kept:** two more generator threads for each fault. By a reading that is independent of that change, it is as strict: the scheduled rate and
  the gateways' loops are the same, and more threads follow the schedule more closely.
- **Test:** `TestArrivalsDoNotWaitForUnreadInput` failed before.
- **Cost:** a saturated generator's own delay counts as latency again. In entry 421 the p99.9 after a stall of 1 s was then 1,501 to 2,370 ms,
  against a target of 1,300. The workloads with faults were not run again, for lack of an idle machine.
