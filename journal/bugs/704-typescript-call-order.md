# Later TypeScript calls overtook a search (clients 4)

- **Found by:** a model-run test of the clients.
- **Symptom:** a pipelined `confirmReservation` sold only the tickets held before `holdBestAvailableInSections`.
- **Cause:** a search may take several requests: lookups of price levels, and further searches after `work_limit_exceeded`. Each joined the end of the queue.
- **Fix:** the requests of a search carry a barrier. From its first transmission until the call ends, only they leave the queue. Timeouts,
  `queue_full` and the shedding of holds apply to the waiting calls as before.
- **Rejected:** a barrier only for several price levels. The client cannot know whether a search will exceed the work budget.
- **Cost:** later calls wait for all round trips of a search. Journal 851 removes that wait from most searches.
- **Test:** "a call of several requests" in `test/calls.test.ts`; both kinds failed without the fix. The first case passes.
