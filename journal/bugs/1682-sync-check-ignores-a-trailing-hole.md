# 1682: The simulator's check of synced bytes ignores a trailing hole

**Found by** ticketing seeds 7310510 and 7311373, at 15f8c7f2. After a start, the check of P1 reported an op whose bytes were not synced.

**Cause.** In the check. In both seeds the file had the first 120 of the prepare's 128 bytes, all synced. The last 8 are zero, and lay in the
synced hole that a segment has since entry 1363. `containsSynced` searches only the bytes before that hole. Nothing was lost.

**Fix.** It also searches the zeros of a synced hole. Both seeds pass.

**Test.** An independent check wrote `TestContainsSyncedRequiresTheDataAndItsTrailingHoleToBeSynced`: unsynced data or holes still fail the search.
