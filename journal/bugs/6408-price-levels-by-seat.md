# A search in a set of price levels sold the back rows first (T7)

**Found by** a model-run test of the ticketing rules.

**Symptom.** After an import of Gold, Silver and Bronze rows, the first buyer who accepted all three got the Bronze row in 48 of 60 shows.

**Cause.** In each section, the search preferred the level that the show had created first. An import creates them in concurrent requests.

**Fix.** From rules version 5, the search takes the level whose best block has the lowest seat index. The order of creation decides nothing, so
existing shows need no repair.

Creating the names in the order of the manifest was the alternative. It needed a new operation to reorder existing shows, and stayed wrong for
a manifest that lists a Silver balcony or pool before stalls with Gold and Silver rows, since the order belongs to the whole show.

**Test.** `TestSetOfPriceLevelsPrefersTheFirstSeatsOfASection`; both models have the new rule.

**Cost.** A search tries every level of its set in the chosen section. A show that was built by hand to prefer a level in later rows needs
`hold_best_available` with a list of levels.
