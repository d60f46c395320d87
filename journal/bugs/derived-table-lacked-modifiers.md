# `CREATE TABLE AS` omitted lengths and precisions

**Who found it.** A model-run comparison of 60 statements with PostgreSQL, and one of 170 that followed it.

**How it showed.** After a `UNION`, `CASE`, `coalesce`, `nullif`, correlated subquery or `USING` of `char(3)` values, and for an array element or row field of any type with a modifier, later writes were not limited, padded or rounded. A `USING` of `varchar(3)` and `varchar(5)` kept the length 3.

**Cause.** The common type of `CHAR(n)` values is `bpchar`, and the padding call dropped the modifier. Nested values had none.

**Fix.** `DeclaredModifiers` follows the padding, elements, fields and recursion, and the final projection casts to the length. A materialized view keeps `bpchar`, so that it can be swapped with an earlier one.

**Still open.** A computed `NUMERIC` column keeps its inferred scale and precision, and refuses a longer value with 22003. Making it unconstrained would limit it to 18 integer digits, round it for other engines, and change the type of every table that a job replaces, which fails the views that join it.

**Test.** `type_modifiers.slt`.
