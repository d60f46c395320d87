# Limits and exceptions of SQL

## The random comparisons avoided known differences

The strict form is restored for four of them. Statements that PostgreSQL rejects are sent, and must fail with its SQLSTATE. `CHAR` results are compared with their
padding, `JSONB` differs from `JSON`, and `numbers.txt` divides unconstrained numerics. The generators' 900 queries and 160 scripts have no invalid statement, so `rejected.txt`
supplies them. A query that times out in PostgreSQL or gets 0A000 there is skipped, because it is valid and has no expected result.

Three exceptions stay:

- `VARCHAR` and `CHAR` equal `TEXT` as types. Crossdock describes all three as `text`, which has the same wire format. No value differs, and the manual says so.
- The random tests ignore trailing zeros. The `.slt` files compare the text.
- The `ddl` grammar renames a table back. A view finds its tables by name, so that an exchanged or replaced table serves its views. While the name is missing, the view fails with 42P01.

## The corpus test accepted errors in 1% of a file

Restored: `SqlLogicCorpusTest` accepts no error, and its default sample passes. The whole corpus has not been run again, so 19 of its 27 earlier errors are still unread.

## Rounded cases of power

The strict form was wrong. PostgreSQL 15 returns 0 for `power(0.1, 20)`, and Crossdock keeps 16 significant digits, as PostgreSQL 18 does. `numbers.txt` therefore rounds
to digits that version 15 has. `extensions.slt` checks every digit of the same expressions against results of version 18.

## Documented differences of the dialect

- Text sorts by code point, and case is mapped for each character. PostgreSQL does the same in the locale `C.UTF-8`, in which the comparisons run.
  `upper('ß')`, `lower('İΣ')` and `\s` on a no-break space gave equal results there.
- A literal such as `1e100` is `DOUBLE PRECISION`, because `NUMERIC` has 38 integer digits. Its result is described as that type. A refusal would also reject `x < 1e100`.
- `unnest` of an array of rows gives one column, whose fields are read as `column.field`. No value is lost, and programs that follow the manual depend on that shape.
- The last digit of `cbrt` or `exp` depends on the math library. PostgreSQL returned 3.0000000000000004 for `cbrt(27)`, and Crossdock 3.

## One of the results of a failure-free run

With `random()`, or `LIMIT` without an order, two failure-free runs already differ, in PostgreSQL too. The promise allows only a result that one such run could return, so it
excuses no lost, repeated or mixed row.

## Damage without a checksum, and trusted statistics

Crossdock's writer adds a checksum to each page, footer, page index, Bloom filter, manifest and metadata file, and so to all of its statistics. The two sentences apply to files of
other writers and earlier releases. If such a file is damaged and still valid, no reader can tell it from a file with other values. A check of its statistics would have to read
every row that they skip. Neither sentence excuses a wrong answer from an intact, valid file.

## Snapshots have the time at which their commit starts

The time is part of the table's metadata file, which must exist before the log entry that refers to it. So it precedes the visibility of the rows by one write of that file and one log entry.
It used to be [that of the transaction's last write](../bugs/time-travel-showed-uncommitted-rows.md). `FOR VERSION AS OF` selects a version without a clock.

## now() was "the start time of the job"

The sentence was wrong: `now()` is the start time of the transaction, as in PostgreSQL. It hid [a bug of `statement_timestamp()`](../bugs/statement-timestamp-does-not-advance.md), which is fixed.

## A view's own conditions ran on hidden rows

Restored: [their errors quote no value](../bugs/view-condition-quoted-hidden-row.md) to a reader. The reader still learns that the owner's expression failed for some row, but cannot choose
that expression. The plan's constants are in the view's definition, which a role with `SELECT` can read. A query's duration is visible to any client, and the counters of its job show how much it read, but no value.
