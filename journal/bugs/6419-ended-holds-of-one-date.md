# IDs of one date filled ended_holds at an eighth of its limit (T6)

**Found by** a model-run test of the ticketing rules.

**Symptom.** After 8,388,608 records of IDs with one UUIDv7 date, every ID of the same 2 s got `state_full`, and `raise-limit` did not help.

**Cause.** Each 2 s have one trie of pages. An array has all nodes of all 4,160 tries, so their depth was limited to 17.

**Fix.** From rules version 5 a trie has three more levels, whose leaves are in a hash table. One date then holds the default limit of the whole
table. More levels would reuse the bits of the 32-bit position that select a bucket, so that is now a stated limit for a raised table.

Spreading a date over several partitions would have moved existing records. Forgetting a full partition would not help IDs whose date is old.

**Test.** `TestIDsOfOneDateFillEightTimesTheDirectlyIndexedPages`.

**Cost.** Arrays 330 to 334, which stay zero below that depth, and one comparison per probe.
