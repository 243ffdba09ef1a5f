# 987: The silence timeout of a subscription never reset

**Found by** a model-run check of the reader fixes. The connection of one `tail --follow` stalled four times, with normal delivery
in between. The changes arrived after 3.6, 6.5, 11.9 and 21 s, where about 4 s are documented.

**Cause.** Every timeout in the life of a subscription counted as a repetition.

**Fix.** The count resets once the stream has caught up with a healthy replica.

**Cost.** On a link that needs a longer timeout for one block, the doubling starts again after each catch-up.

**Test.** `TestSilenceTimeoutResetsOnlyAfterTheStreamHasCaughtUp` failed before. The original case takes 3.1 to 4 s each time.
