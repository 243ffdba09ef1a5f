# 1401: A manifest that a spreadsheet had saved again added a section twice

**Found by** a model-run test of imports. A section `2.10` came back as `2.1`, `09:30` as `9:30`, and `Balcón` as `BalcÃ³n`. The
second import added the section again, and one physical seat sold twice. A price level `49.50` became `49.5`, so holds with the
first name got `class_mismatch`.

**Cause.** The comparison with the show's names ignored only case, width, leading zeros and a zero fraction.

**Fix.** For names that the file omits, it also compares decimals and times by value, and considers UTF-8 that was decoded as
windows-1250, -1251, -1252 or Mac Roman. Names within one file keep the narrower comparison, because `2.1` and `2.10` may both exist.

**Failed attempt.** The first fix had one folded form per name, and reversed the decoding. A model-run check showed that it accepted
`10:30` after `１０：３０`, which 2c04144 refused, and missed `Città`, whose last decoded character the parser trims. Each name now has
several keys, one of which is the earlier form. A second check found that those missed `Р‘,1` after `Б,01`, so an ASCII cell is
folded in every key.

**Cost.** A partial file that adds `2.10` to a show with `2.1` must list both, or needs `--literal-labels`.

**Limit.** An import cannot tell any other changed name from a new section.

**Tests.** `TestNameThatASpreadsheetHasSavedAgainIsRejected` fails without the fix. `TestSimilarNamesOfOneFileAreDistinct` guards
the other direction.
