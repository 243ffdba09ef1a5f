# Decimal section names lost their zeros

Found by a model-run test of the import fixes. The entry times `10.00`, `10.30` and `11.00` became the sections `10`,
`10.30` and `11`, without a message.

Cause: Entry 722 took every zero fraction for a number format.

Fix: A file with a section such as `10.30` keeps its section names as written.

`TestDecimalSectionNamesAreKept` fails without the fix. The original case, rerun on real processes, no longer shows the
bug.
