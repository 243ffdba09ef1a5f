# 640: A truncated label sold a seat twice

Found by a model-run test of requests, commands and reads. A read during an import cached seat 68 as seat 6 of its row,
about once in 115 imports. Two buyers then got that seat.

**Cause.** A label takes three lookups, which concurrent requests can separate. Only the first one's status was checked,
although the others could precede the label's write.

**Fix.** `eventview.DecodeLabel` accepts a label only if all parts succeeded. A label never changes, so successful parts
always fit together. The import uses the same function.

**Cost.** None.

**Test.** `TestPartlyReadLabelIsNeitherReturnedNorCached`. A rerun on real processes found no wrong label in 882
imports.
