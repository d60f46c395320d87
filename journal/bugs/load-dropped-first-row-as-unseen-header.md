# A load dropped a first row that had the types of a header

**Who found it.** The project's list of known issues, and an independent model-run test at 5caccb41.

**How it showed.** `INSERT INTO hubs SELECT * FROM read_csv(...)` of `Kiel,pending` above `Ulm,5` and `Jena,7` stored two rows.

**Cause.** The bytes cannot tell such a row from a header. A query shows the wrong names, but a load by position never does.

**Fix.** Where the names are hidden, a detected header needs a confirmation. With declared columns, `HeaderDetector` requires one of their names.
In a write or under a column alias list, `DetectedHeaders` requires one that the statement or its target has. Otherwise the statement is 22P04.
Cost: such a load of a file with only other names needs `header => true`.

**Second fix.** The row was still dropped behind a view, in `count(*)`, `COPY TO`, a later branch of `UNION`, and where it became the column names. Views now take part in the check of their reader.
Refusing every hidden header would have refused `count(*)` of each ordinary file, so `HeaderWording` grades a row that the types have accepted as names, data or undecided.
Unlike the [earlier word lists](read-csv-dropped-first-row-of-text.md), it accepts no row that the types refuse, and it never confirms a write.
Cost: a header with one typed column and unknown words in the style of its rows, such as `Lager,Bestand` above `Ulm,5`, needs `header => true` where its names are hidden.
Limit: data whose bytes have the form of an ordinary header, such as `kiel,offen` above `Ulm,5`, cannot be told from `lager,bestand`.

**Test.** `FileLoadTest.detectedHeaderWhoseNamesAreNeverSeenNeedsAnOption`, `nameInStatementOrTargetConfirmsDetectedHeader`,
`firstRowThatResemblesDataNeedsAnOptionInEveryStatement`, `firstRowWithoutEvidenceIsTheHeaderOnlyWhereItsNamesAreSeen` and `ordinaryHeaderNeedsNoOption`.
`queryReturnsOrRefusesAFirstRowWithTheWordingOfAHeader` is an expected failure.

**A regression of that fix.** An independent model-run test found that `SELECT *` refused ordinary headers such as `城市,GDP`, `Sample,pH` and `Project,Open,Closed`, because mixed letter case,
a placeholder or recurring text alone counted as proof of data. Only placeholders together with mixed case now do. `Kiel,ausstehend` cannot be told from `Sample,pH`, so a result that shows
its names accepts it. `FileLoadTest.resultThatShowsTheNamesConfirmsAnUnusualHeader` has these files.

**No exact rule exists.** `Kiel,Offen` above `Ulm,5` and `Team,Wins` above `Ulm,5` differ only in the meaning of their words, and so do `kiel,offen` and `lager,bestand`. The statement can be the same too. So a rule
without a dictionary of every language treats each pair alike. Three such rules remain, and each fails one requirement:

| Rule for a first row of text above a typed column | Failure |
| --- | --- |
| It is the header | `count(*)` silently lacks a row of data |
| It is the header only if the statement or its result has its names | `count(*)` of every ordinary file needs `header => true` |
| It is data | Every ordinary file has an extra row and only text columns |

Deleting `HeaderWording` would give the second rule. It stays, because it only selects between the first two.
Narrowing it does not help either. Without the evidence of another letter case, `count(*)` would refuse `lager,bestand` and `kiel,offen` alike, and still drop `kiel,offen,offen` above two typed columns.

A [single rule](../csv-headers.md) has since replaced the confirmations.
