# CHAR(n) results were not padded, and CREATE TABLE AS copied the wrong modifiers

**Who found it.** A model-run review of the manual and the journal at 39e6f95, and comparisons with PostgreSQL that followed its leads.

**How it showed.** `'a'::char(3)` returned `a`, also in `concat` and `to_json`. A table created from a `varchar(3)` column accepted longer text.
One created from `i::numeric` or `n::numeric` rounded a later 1.25 to 1 or 1.3. In a `ROLLUP`, a `varchar(3)` column and its cast to `varchar` were one key.
The reported pair of `'x'` and `'x'::text` already gave PostgreSQL's result.

**Cause.** A type has no length, and does not show whether a scale was declared. `DerivedColumns` took every cast of the plan as a declaration.

**Fix.** `DeclaredModifiers` follows the modifier of each table column and written cast through the query. Results, `CREATE TABLE AS`, patterns and group keys
all use it. Values are still stored and compared without padding, so no format changes. [Arrays, rows and views](nested-char-was-not-padded.md) followed later.

**Still open.** A value has no padding in a stored array or row, in a recursive query, or after a function, subquery, group key or `UNION`
that mixes lengths. A complete fix needs padded values in storage, and comparisons and hashes that ignore the padding.

**Test.** `type_modifiers.slt`, the last records of `extensions.slt`, and the grammar `char.txt`. `SqlFileTest.padsUnionOfDifferentCharLengths` is an expected failure.
