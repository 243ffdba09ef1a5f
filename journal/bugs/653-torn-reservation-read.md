# 653: A large reservation listed seats twice

Found by a model-run test of requests, commands and reads. Under frequent writes, 345 of 10,243 reads of 128 seats
repeated one half and omitted the other.

**Cause.** Two equal reads counted as consistent, although each took several requests.

**Fix.** From rules version 3, each lookup of a reservation above 63 seats carries a digest of all its seats, and the
client requires equal digests. Under earlier rules it compares two reads, as before.

**Cost.** Such a lookup walks the reservation once more.

**Test.** `TestLargeReservationIsReadFromOneState`. A rerun on real processes found no wrong list in 14,428 reads.
