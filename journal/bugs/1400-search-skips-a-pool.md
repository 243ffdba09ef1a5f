# 1400: A search skipped a pool in its list

**Found by** a model-run test of the clients. `hold --sections Lawn,Stalls` held seats in Stalls and exited with 0, although
the pool Lawn had 500 free tickets.

**Cause.** The events of a search are independent, so only that of the pool got `wrong_section_kind`. The check of
[617](617-search-with-a-missing-section.md) covered only a missing section.

**Fix.** That check also rejects a pool, in both clients. A section's kind never changes, so no retry is affected.

**Cost.** A list with a pool fails also if an earlier section has seats.

**Tests.** `TestSearchWithAPoolHoldsNothing`, and the TypeScript test of `holdBestAvailableInSections` on a cluster.
