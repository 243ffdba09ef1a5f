# 965: One unknown search hid every illegal seat of its section

A model-written audit found that the offline checker reported an illegal seat as undecided if its section had any best available
hold with unknown outcome.

It now searches such a seat again, with each of those holds as an optional hold of that seat from its send time on. The seat is
illegal if there is still no linearization. Three cases of `TestUnknownSearchLeavesUndecidedOnlyTheSeatsThatItExplains` failed before.
