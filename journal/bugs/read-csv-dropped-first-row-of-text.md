# `header auto` dropped the first row of a file of only text

**Who found it.** A model-run review of CSV import after 39e6f95.

**How it showed.** `read_csv` of `Kiel,north` and `Ulm,south` returned only the second row, also after a title or a `sep=` line.
With `header => false`, the `sep=` line became a row.

**Cause.** Every first row without a number or a date was the header.

**First fix, which was wrong.** One of seven indications had to show that a field is a name: types, declared names, letter case, a list
of English column names, the forms of codes, a unique category, or the same row in a second file. The last five were added so that
ordinary files of only text needed no option. Each also matches data: `kiel` above `Ulm`, `Status,open` in a file of keys and values,
`Germany` above `DE`, or two daily exports that start with the same row.

**Fix.** `HeaderDetector` has one rule: a name in a column whose type excludes text. Declared types replace those of the sample, because
`SW1A` above `24103` is data in a `TEXT` column. Declared names count only if all match.

| Option | Of 13 model-written ambiguous files, first row dropped | Cost |
| --- | --- | --- |
| Seven indications | 12 | |
| Types only (chosen) | 0 | A file of only text needs `header` |
| Always require `header` (not built) | None, by definition | Every existing call breaks |

The list of NULL markers such as `n/a` stays, because it only causes refusals: without it, `Kiel,n/a` above `Ulm,5` would be dropped.
`Kiel,pending` above `Ulm,5` is a header by the rule. It has the same types as `hub,gates`, so only the last option could refuse it.
No rule on a file's bytes is right for all files: `total,pending` above `Ulm,5` is a header in a report of pending parcels, and data in a list whose total is not yet known.

**Limit.** Since the same bytes can have either meaning, every detection that accepts a header also drops some file's first row.
These options were not built:

| Option | Problem |
| --- | --- |
| Require two typed values below the name | It refuses every file with a header and one row, and still drops `Kiel,pending` above two rows |
| Add `pending` to the NULL markers | It is a word list again, and the next word is dropped |
| Always require `header` | It ends the loss, but by removing detection: every call without the option fails, also in stored views and jobs |

The rule stays where the names are visible. [Elsewhere, one name must be confirmed](load-dropped-first-row-as-unseen-header.md).

**Test.** `CsvInferenceTest`, and `FileDetectionTest.firstRowOfTextIsNotDroppedAsHeader` and `lineThatDeclaresTheDelimiterIsNoRow`.
