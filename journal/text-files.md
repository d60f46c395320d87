# COPY and CSV files

## Problem

Routing tables arrive as spreadsheet exports, and loaders use `COPY`. PostgreSQL's rules read some of those files wrongly
without an error: `01/02/2026` is always January, and `1.234` from a German export is a fraction.

## Where parsing runs

| Option | Against |
| --- | --- |
| The master parses the client's stream and sends rows to a writer | Parsing competes with coordination, and a failed task cannot read the stream again |
| The master stores the bytes, and a worker scans the file | The data is written twice |

The second was chosen. `COPY FROM` is then an `INSERT` from a scan, with the same retries and commit, and `read_csv` is
the same scan. Apache Commons CSV splits the records; it can tell a quoted empty field from NULL, and counts lines. It
allocates per field and blocks on its input, so it runs on a virtual thread outside the CPU scheduler. A file is one
split, because a quoted line break makes an offset ambiguous and errors must name a line. On a machine with a load average
above 100, one file of 3 million rows and 132 MB took 9.4 to 9.8 s on local disk. After a fast path for plain numbers, a
count of it took 5.4 s, and a `COPY FROM STDIN` with a Garage blob store 17.4 and 18.4 s. Files have since been [divided and parsed from bytes](parallel-text-files.md).

## What testing changed

74 respellings of one four-row file were loaded through psql.

- Type inference first fell back to `TEXT`. A totals row, a units row or `n/a` then changed a column's type without an
  error. A column with at most a third of text values is now an error.
- `COPY` kept the space of `a, b` in every text value. Treating `, ` as the delimiter failed for a file that omits the space
  before a quoted field. A header with a space after each delimiter now makes `COPY` remove spaces around fields.
- Skipping rows of only delimiters would drop the all-NULL rows that `COPY TO` writes. `COPY` asks for `empty_rows`
  instead, unless a `NOT NULL` column decides it.
- A typed JSON column read `01/02/2026` as January, through the shared value parser. It now needs `date_order` too.
- `read_json` dropped keys that were absent from its sample, and the time of a timestamp in a column inferred as `DATE`. Both
  are now errors. Sampling every file would double the reads and still miss late keys.
- `28 km` was inferred as text and a serial date as a number, so `max` and comparisons changed silently. Converting them
  would guess a unit or an epoch (1900 or 1904), so both are errors. Serial dates were first also recognized by the
  column's name. That failed `start_depot` and accepted `start_hub` for the same values, so names no longer count, and a
  column of only numbers is numeric.
- Any short row above a full row of text was skipped as a title, so the header `hub,zone,` lost the first row of data.
  Never skipping would load a real header as data. A title now needs an indication in the file, and the rest is an error.
- Dates were rewritten only for top-level keys of JSON files, so nested values and events exchanged day and month. The
  rewriting now is in the converter that files and sources share.
