# 806: A sparse array took 2 MiB per element

**Found.** A model-run test of the library: 400 writes of 8 bytes added about 870 MiB.

**Cause.** Every mapping from 4 MiB had huge pages.

**Fix.** The arrays of an application other than ticketing get them only in the prefix of `Prefault`. A dense array
without that call takes more page faults and TLB misses; not measured.

**Test.** `TestSparseWritesTakeNoHugePages`. The rerun added 76 MiB.
