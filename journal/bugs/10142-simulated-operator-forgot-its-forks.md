# 10142: The simulated operator forgot the forks that it had begun

**Found by** seed 7650075 of `eventlog-forks` at ad0ee9df, which [9302](9302-errors-of-the-simulator.md) took for a known issue of the product.

**Run.** History A forks into B, which serves, and B into C, which does not. A replica that has missed both forks A into D. D does not know B, so the two conflict, and a replica deletes its watermark.

**Cause.** The simulated `recover` has its record, from which it passes C as `LatestID`. The real command also passes the record's `KnownIDs`, which include B, and the simulated one passed none. No operator has half of the record.

**Fix.** It passes them. The simulator now also requires that each fork knows every earlier one of the record, so the error needs no particular schedule.
At ad0ee9df that check fails for this seed and for seeds 14, 17, 35 and 36, among others. With the fix this seed and seeds 1 to 300 pass there.

An operator who has lost the record remains the known issue of [8853](8853-fork-given-up-without-its-id.md), with its own tests.
