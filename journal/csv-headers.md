# One rule for CSV headers

## Problem

`Kiel,pending` above `Ulm,5` has the types of `Team,Wins` above `Ulm,5`. To [lose no such row](bugs/load-dropped-first-row-as-unseen-header.md), a detected header needed a confirmation:
one of its names in the statement, or a list of 137 common words. A model-run test found that `count(*)` then refused 19 of 32 ordinary files, although `SELECT *` read 14 of those 19.
The list still took `kiel,offen` for a header, and a file without a header always needed an option.

## Options

| Rule for a first row of text above a typed column | Result |
| --- | --- |
| It is the header only with a name that the statement has | Loses no row, and refuses `count(*)` of every ordinary file |
| The same, or with the wording of a header (75268793) | The refusals above, and no rule that a user can predict |
| **It is the header** | Equal in all statements. A file without a header, whose only invalid value is in its first row, loses that row |

The third rule deletes `HeaderWording`, `DetectedHeaders` and the plumbing that told the analyzer whether a statement shows its column names. A first row with the types of its columns is now data, instead of an error.

## What the first version got wrong

Three samples were written again in 182 ways, as spreadsheets and people save files. One variant silently lost a row: `Kiel,12,2001-03-15,about 1250.5` became the header of a file without one.
Its other fields show that it is data, so the types contradict each other, and the file is refused. A year does not count, because `Region,2024,Total` is an ordinary header.
The other differences were a row of totals, which is read as data, and changes of the columns. Each refusal named its cause.

Markers of missing values (`n/a`, `#DIV/0!`), numbers with a unit and empty fields decide nothing. Neither does the header `,0,1` that pandas writes for an unnamed index and numbered columns.

## Limits

`Region,2024,2025` above numbers is data, and a file of only text needs `header`, unless declared columns have its names.
Declared columns, as in `COPY`, accept no header without one of their names. `INSERT ... SELECT` declares none, so it takes `Kiel,pending` for a header, as its query does.
