# Titles were refused as seats

Found by a model-run test of the import fixes. `Total seats,,1200` and `Bereich,Reihe,Nr` above the header were errors.

Cause: Entry 730 took any number or two letters for a seat.

Fix: A sum is a title. Two letters are a seat only if both are upper case or both are lower case. This remains a
heuristic.

`TestSumsAndTranslatedHeadersAreTitles` fails without the fix. The original case, rerun on real processes, no longer
shows the bug.
