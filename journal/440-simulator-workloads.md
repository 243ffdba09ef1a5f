# 440: The simulator runs any application

The simulator called the ticket generator, the reference model, the sale audit and the feed's seat model directly, so no
other state machine could run in it. They are now a `Workload` in test files.

## The same runs, and no weaker check

A workload draws its parameters where the ticket limits were drawn. After each of the two commits, 300 seeds, 50 of them
with datagrams, had the trace hashes and counters of the parent commit.

- The history used to compute each expected result and compare the replies with it. Now the workload checks the first
  reply, and every other must equal that. The replies to queries are compared too, which they were not.
- Change records are compared as bytes. The ticketing workload still converts expiries to calendar time itself.
- The default feed is compared with the requests that the history has seen applied, not only with another executor.
- A consumer that loses its offset and cannot get a snapshot continues at a replica's oldest op.

Arrays on the Go heap are zeroed in full at each simulated restart. Above 16 MiB they are mapped instead, and the chunk
size grows with them. Four seeds with an array of 8 GiB take 1.4 s. A first threshold of 4 MiB also mapped the ticket
state. 3,000 seeds then did not end in 200 s, with 29 of 32 threads waiting to map memory.

## The regression seeds are deleted

Entry 325 showed that the 72 seeds no longer draw the runs that failed, so they asserted no more than any other seeds.
Searching for new seeds that reach each fault would last until the next change of a message. The scripted tests that
entry 096 names, and those of the later fixes, still exist. The commits of two fixes had added none:

| Seed | Mutation | Test that fails |
| --- | --- | --- |
| 2058785 | A lagging replica steps down even after a view change has timed out | New: `TestLaggingReplicaBecomesPrimaryIfTheMostAdvancedOneCannot` |
| 1038001 and four more | The slew follows wall clocks that are more than a minute off | `TestStepOfAllClocksDoesNotMoveLoggedTime` and others |
