# 6082: The lookups of POST requests exceeded `--max-rate`

Found by a model-run test of 6075, which caused it.

**Effect.** A credential with `--max-rate 50` logged about 250 events per second, by 48 simultaneous requests with 64 uncached labels each.
Before 6075 it logged 65. Requests that arrived one by one stayed near that rate.

**Cause.** The lookups of a POST request ignore the borrowed debt, but may still borrow. So a credential that sends only such requests never repays it.

**Fix.** Those lookups no longer borrow, as in 0.5.

**Tests.** `TestLookupsOfWritesStayWithinTheRate`.

**Cost.** A write whose lookups do not fit into its timeout at that rate gets 429, as in 0.5.
