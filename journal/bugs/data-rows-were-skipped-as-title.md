# Data rows above a later header were skipped as a title

**Who found it.** An independent model-run test of files and exports at 5caccb41.

**How it showed.** Two small exports were concatenated, and the second had a renamed or an added column. `COPY` and `read_csv` returned only the second one's rows.

**Cause.** Any record of at most two values above the header was a title, even with the full width and valid types.

**Fix.** `TitleRows` refuses a record that has valid values with a number or a date among them, that follows a row with one of the header's names,
or that is a pair of values which is valid or follows a pair of names. Pairs above a blank row and a wider table stay titles, and so does a single text.
Cost: a title such as `2026` above an integer column, or `Depot,Kiel` above two text columns, must be removed.

**Test.** `CsvInferenceTest.rowAboveDeclaredNamesThatCanBeDataIsNotSkipped`, `narrowerFileAboveHeaderIsNotSkipped`, `valuesOfOnlyColumnAreNotSkipped` and `titleIsSkipped`.
