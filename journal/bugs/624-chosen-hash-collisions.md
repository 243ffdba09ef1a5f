# 624: A client could choose colliding IDs

A model-written review of release 2c04144 found it. With IDs that start with the hash seed, 64 holds took 42 ms instead of 3.

**Cause.** The seed follows from the first timestamp, which the feed shows.

**Fix.** Once a bucket exceeds 128 entries, new reservations, customers, tombstones and pool expiry times are hashed with a
second seed. It comes from the checksum of that prepare, which covers the whole log and which no client or consumer receives.
Older entries stay, and a lookup tries both seeds. A new seed from the start would need a rehash of every upgraded cluster. A
stronger hash with a known key still allows a search for collisions.

**Cost.** It needs rules version 3. After the change of seed, the lookup of an absent key probes twice, and may walk a bucket
of up to 130 older entries. Longer buckets from before the upgrade stay until their entries are freed. Whoever can read the
log or a backup knows the second seed.

**Evidence.** `TestChosenIDsDoNotCollide` failed before. On three replicas, 64 holds now took 3.0 ms with random IDs and 3.2
ms with chosen ones.
