# 772: The feed was unreadable over a round trip of 400 ms

Found by a model-run test of requests. Each status call had 1 s for three round trips.

The timeout is now twice the slowest answer, or twice the last round without a majority, from 1 to 4 s. Cost: while no
majority answers, a poll takes up to 4 s.

`TestStatusTimeoutGrowsOnASlowLink` failed before the fix. In the original case `tail` exits with 0.
