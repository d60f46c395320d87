# The padding of CHAR values

**Problem.** `CHAR` values were held without trailing spaces, and identity maps in the planner followed the length of each expression
instance. Every construct needed code to pass the length on. A value whose length varies between rows, as after a `UNION` of `char(4)` and
`char(6)`, lost its padding, and a column derived from `max(c)` padded later writes.

| Option | Assessment |
| --- | --- |
| Only move the length into the type | Cannot represent a length that varies between rows |
| Pad every `CHAR` value, as PostgreSQL does | Changes stored files, bucket hashes and view keys. `char(n)` columns lose file pruning and the byte-wise hash, sort and join kernels |
| Two representations (chosen) | No stored value changes. Only values without one length take the generic kernels |

Only the third was built, and no speed was measured.

**Design.**

- `DataType.ofChar(n)` holds trimmed values, as before. The length is no part of type equality, because a plan pads with an explicit
  `pad_chars(value, n)`. Stored plans decode with length 0, and already contain those calls.
- `DataType.BPCHAR` is a distinct type whose values carry their padding. Its order and hash ignore trailing spaces, as those of an
  unconstrained `NUMERIC` ignore trailing zeros. It is the common type of different lengths, and the type within arrays and rows.
- Comparisons convert to the trimmed type, so filters on `char(n)` columns still prune files.
- `DeclaredModifiers` no longer affects padding. It remains for the limit or precision that `CREATE TABLE AS` copies, for all types.

**Result.** 26 expressions in 32 query forms, each from a subquery and from a stored table, were compared with PostgreSQL 15. Of the 1,664
queries, 673 differed or failed at 20858241, and 8 differ now. All 8 are inner joins with `USING` of a `char(n)` and a `bpchar`, where
PostgreSQL returns the right one of two equal values and Crossdock the left one. `char_padding.slt` has a test of each kind.

**What went wrong.**

- `precision` looked like a free field for the length, but several callers take `precision > 0` to mean `NUMERIC`.
- `CASE` took the type of its `ELSE`, which now has a length. The comparison had no such `CASE`; `type_modifiers.slt` found it.
- `string_agg` compared its argument types for equality with `TEXT`, and refused `BPCHAR` in 36 of the queries.
- Kernels are resolved again from a plan's argument types, in which the optimizer may have exchanged equal types of different lengths. The
  planned result type therefore decides between text variants.
- A job that replaces a table with `max(c)` now changes that column to `BPCHAR`, which would fail an older view that joins the table. Such
  a view reads the column as `CHAR`, which the Parquet reader trims.

**Limit.** Columns of earlier releases keep their types. Their files do not show which padding a value was written with.

**Later corrections.**

- An inner join with `USING` now takes the `bpchar` operand. Types are unknown when columns are merged, and a second operand would
  be ungrouped under `GROUP BY left.c`. So the merged column lists its equal sources, and conversion chooses among them.
- A column derived from `ARRAY[c]` stores the length as its modifier, which pads and limits later writes.
- The JSON decoder was changed to trim the `bpchar` columns of stored sources, whose type promises trimmed values. An independent model-run
  upgrade showed that this split groups: 20858241 had stored the key `'ab   '`, and the same event now had the key `'ab'`. Converting the keys
  would move groups between key groups. The decoder is as it was, and only new plans trim (`StoredSourceTest`).
- A model-run comparison of 60 `CREATE TABLE AS` statements with PostgreSQL, each followed by an insert, found 14 other modifiers. Eight columns lack a length or
  time precision that PostgreSQL copies, as after a `UNION` of `char(3)`. Six `NUMERIC` columns refuse a longer fraction with 22003. No inserted value was changed. See [their bug](bugs/derived-table-lacked-modifiers.md).
