# 625: One client's searches delay all others (open)

A model-written review of release 2c04144 found it. A model-run test then measured 1.4 to 1.6 s for holds in another show,
beside 200 connections that searched a section of 8,192 seats with classes.

**Cause.** Such a search has no scan weight, and weights limit each connection, not a client. Execution bounds only each
request, so a gateway without a current hint admits a whole window.

**Fix.** None was built. A lower threshold would set most of the hint's 64 bits in an ordinary venue and throttle every
search, and 200 windows would still add up. It needs a weight for each section, and a budget that a gateway shares fairly
among its connections.

**Evidence.** `TestKnownBugFilteredSearchesOfASmallSectionHaveNoScanWeight` shows the first cause.
`TestKnownBugWindowOfOneSessionExceedsTheScanBound` applies the bound that [231](231-request-work-budget.md) had weakened.
