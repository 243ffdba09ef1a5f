# 6201: One timeout for a whole listing (A4)

**Found by** a model-run test of the archive. With 32,000 objects and 1 s per request, every read of the archive failed for good with "does not respond".

**Cause.** `WithTimeouts` gave all pages of a listing the 30 s of one call. **Fix.** A bucket's listing has only its timeout per page, and still ends with the feed.

**Test.** `TestListingHasATimeoutForEachPage`. **Cost.** None.
