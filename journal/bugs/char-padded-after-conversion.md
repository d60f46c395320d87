# A CHAR value was padded after its conversion to text, or to another length

**Who found it.** An independent model-run comparison with PostgreSQL 15 at f0d47fe.

**How it showed.** `CASE WHEN ... THEN c ELSE s END`, `nullif(c, s)` and the `USING` column of a `char(4)` and a `text` had trailing spaces
that PostgreSQL omits, and the `CASE` removed those of `s`. Two aggregates whose arguments differed only in a constant's length had the
first one's padding.

**Cause.** The common type of a `CASE` began with `THEN`, not with `ELSE`. A conversion from `CHAR` to `text` returned its operand, with the
operand's length. Equal expressions shared one instance of their computed column, and a length belongs to an instance.

**Fix.** These conversions change the text variant, and each use of a computed column is an instance of its own.

**Later.** `nullif(literal, varchar_column)` was `varchar` instead of `text`, so a `CHAR` that was compared with it kept its padding. It is now `text` (`inferred_types.slt`).

**Test.** `type_modifiers.slt`. It also has the cases of column lengths again, which 0a47bd0 had overwritten.
