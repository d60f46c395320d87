# `header auto` dropped the first row of a file of only text

**Who found it.** A model-run review of CSV import after 39e6f95.

**How it showed.** `read_csv` of `Kiel,north` and `Ulm,south` returned only the second row, also after a title or a `sep=` line.
With `header => false`, the `sep=` line became a row.

**Cause.** Every first row without a number or a date was the header.

**Fix.** `HeaderEvidence` requires an indication that a field is a name; otherwise the statement fails and names the option. No
rule can separate all such files, because `Hub,Zone` and `Kiel,North` have the same form. Accepting only typed columns, declared
names and common column names refused three ordinary files of the existing tests, among them an export of Crossdock, so lower-case
identifiers above other values count too. Two costs remain. A header with no indication now needs `header => true`. And a first
row of data that has one, such as the only lower-case row of a file, is still taken for the header.

**Test.** `FileDetectionTest.firstRowOfTextIsNotDroppedAsHeader`, `headerAboveOnlyTextIsRecognizedByItsNames` and
`lineThatDeclaresTheDelimiterIsNoRow`. `firstRowThatResemblesNamesIsNotDropped` is expected to fail.
