# 850: A keyed search lost its first result at the upgrade

A model-run test of the ticket fixes found it. Release 2c04144 applied a keyed HTTP request with a confirmation and a search of
the sections 900 and 1. After the upgrade its retry got 404 `section_not_found`.

**Cause.** The check of [617](617-search-with-a-missing-section.md) ran before the key was looked up.

**Fix.** A keyed request that this check rejects looks up its key, like one whose labels are rejected.

**Cost.** Such a rejection takes one more request.

**Evidence.** `TestKeyedSearchWithAMissingSectionReturnsItsFirstResult` failed before. On three upgraded replicas the retry now
gets its first results.
