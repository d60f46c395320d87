# Two equal select items were one key of a ROLLUP

**Who found it.** An independent model-run comparison with PostgreSQL 15 at f0d47fe.

**How it showed.** `SELECT s, s::text ... GROUP BY ROLLUP (1, 2)` returned `(x, x)` twice instead of `(x, x)` and `(x, NULL)`. With
expressions instead of ordinals, PostgreSQL too has one key. Conversely, a `varchar(3)` and its cast to `varchar(3)` were two keys.

**Cause.** An ordinal or output name was replaced by its expression. A cast to a length always became a call of `left`.

**Fix.** `SelectResolver` marks the later item as a `SeparateKey`. A cast to the declared type of its operand returns the operand.

That left two faults. `name` was the same type as `text`, and `max` of a `varchar` was a `varchar`, so their casts to `text` made one key
too few or too many. `name` is now a text variant, and such a maximum is `text`.

Also, `HAVING`, a subquery or a third select item read the equal key that `GROUP BY` names first. In PostgreSQL 15 only `GROUPING` does
that; the others read the first key in the select list. A `SeparateKey` now has its offset in that list.

`oid` is an alias of `bigint`, so `ROLLUP (b, b::oid)` had one key. PostgreSQL has two unless `b` is an `oid`, which its type here does not show. The query is now 0A000.

A cast to `name` does not truncate, as in a PostgreSQL built with a larger `NAMEDATALEN`. Identifiers can exceed 63 bytes here, so truncation would make
`relname = $1::name` miss an existing table, and a refusal would fail that lookup. `max_identifier_length` reported 63, and is now the limit of SQL text (`names.slt`).
PostgreSQL's result needs truncated identifiers too. That is possible only with an upgrade that renames stored objects with longer names, two of which can share
their first 63 bytes. It was not built, so the [difference](../../docs/sql.md#differences-from-postgresql) stays.

**Test.** `type_modifiers.slt` and `grouping_keys.slt`.
