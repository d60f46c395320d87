# Two equal select items were one key of a ROLLUP

**Who found it.** An independent model-run comparison with PostgreSQL 15 at f0d47fe.

**How it showed.** `SELECT s, s::text ... GROUP BY ROLLUP (1, 2)` returned `(x, x)` twice instead of `(x, x)` and `(x, NULL)`. With
expressions instead of ordinals, PostgreSQL too has one key. Conversely, a `varchar(3)` and its cast to `varchar(3)` were two keys.

**Cause.** An ordinal or output name was replaced by its expression. A cast to a length always became a call of `left`.

**Fix.** `SelectResolver` marks the later item as a `SeparateKey`. A cast to the declared type of its operand returns the operand.

**Still open.** `name` is the same type as `text`, and `max` of a `varchar` is a `varchar`, so their casts to `text` make one key too few or
too many. With two identical select items as keys, `HAVING` or a subquery can read the other key than in PostgreSQL 15.

**Test.** `type_modifiers.slt`. `SqlFileTest.separatesNameAndTextInGroupingSets` is an expected failure.
So is `havingReadsTheFirstOfTwoIdenticalGroupingKeys`.
