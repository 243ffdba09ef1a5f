# 1192: A list of shows did not end while shows were created or deleted

Found by a model-run test of the fix of [1120](1120-list-pages-mix-states.md), which caused it. Beside one client that deleted 280 shows
per second, a page of 1,000 got 504. With 20,000 shows and 10 new ones per second, `packlog list shows` still ran after 25 s.

**Cause.** Each block of 64 lookups starts after the last ID of the previous one. A new or deleted show changes the later lookups, so
`readConsistently` repeated without a bound.

**Fix.** After three attempts a page has only its first block, and a cursor. The command repeats until `--timeout`, and then exits with 3.

**Cost.** The command fails in that situation, where 2c04144 printed a list of several states.

**Tests.** `TestShowsAreListedWhileOthersAreCreated` and `TestListOfChangingShowsFailsAfterItsTimeout` failed before the fix. In the first
case the page now takes 0.15 s. The second was not rerun.
