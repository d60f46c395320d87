# Random scripts against PostgreSQL

## Problem

165,616 random queries found no wrong answer, but individually written statements then found dozens in 6420d16. The generator
wrote single queries with a total order over fixed tables. It had no row changes, ties, settings or definitions, and no
`JSONB`, `CHAR` or `TIMESTAMPTZ` columns.

## Decision

A script is a sequence of statements in its own schema, and the rows or the row count of each must equal PostgreSQL's. Each kind
of script is a grammar of SQL templates in a text file, which takes its expressions from the existing generator. Three
alternatives were considered and not built:

- More cases in `QueryGenerator`. It composes only determinate queries, and compares the text of their values. Tied rows and
  equal `JSONB` or `CHAR` values have several right texts.
- One Java generator per kind. Each would mostly concatenate strings.
- A second, totally ordered query as the oracle for ties. It would prescribe one choice among tied rows.

Queries over ties return invariants instead: counts, and whether three unique columns with different orders still belong to
one row. Queries over `JSONB`, `CHAR` and `TIMESTAMPTZ` share one set of rules for equality and order, and return row ids.

## Results

| Grammar | 6420d16, 80 scripts: wrong result | Error | After the fixes, 600 scripts of other seeds: either |
| --- | ---: | ---: | ---: |
| `row-changes` | 11 | 12 | 0 |
| `ties` | 24 | 0 | 0 |
| `aggregate-subqueries` | 9 | 0 | 0 |
| `repeated-ctes` | 60 | 0 | 0 |
| `jsonb` | 80 | 0 | 0 |
| `char` | 37 | 0 | 0 |
| `time-zones` | 30 | 0 | 0 |
| `ddl` | 21 | 11 | 0 |

A script ends at its first difference. The run on 6420d16 used seeds 1 to 640, two workers, default settings and PostgreSQL 18.
It preceded the generator's `QUOTIENT` type, whose value `1e-25` has more fraction digits than that commit stores. Its `jsonb`
count includes values that were only printed without normalization.

The later runs used PostgreSQL 15 and varied size estimates and operator memory: 1,600 scripts from seed 700,000 on three
workers, one of which was killed repeatedly, and 3,200 from seed 800,000 on two. Their 12,530 random queries were equal too.

## Faults that the scripts found after the known ones were fixed

- A file's bounds are truncated to 48 bytes, and the new `JSONB` order parsed them. Queries of a table with longer documents
  failed with 22P02. Reading that code showed that the writer also merged bounds in the new order, although other engines
  prune in byte order.
- `scalar -> 0` returned NULL. PostgreSQL returns a `JSONB` scalar as its own element 0.
- `@>` with a literal that repeats a key required the overwritten value too.

## Wrong guesses

- The first `row-changes` grammar found no wrong result in 80 scripts on 6420d16. Its tied source computed the unique columns
  in a subquery. With a source that reads them from the target table, it found 11.
- The first `ddl` grammar read a view after its table was renamed. A Crossdock view finds its tables by name, and PostgreSQL's
  follows the table. The grammar now restores the name first, so it does not cover that documented difference.
