# CHAR values in arrays, rows, JSON and materialized views were not padded

**Who found it.** A model-run comparison with PostgreSQL, during [an earlier fix](char-results-were-not-padded.md).

**How it showed.** `array_agg(c)` of a `char(4)` was `{a}` instead of `{"a   "}`. The same held for `row(c)`, `row_to_json`, `json_agg` and
a column of a materialized view.

**Cause.** Values are stored without padding, and only a scalar had a length. The table of a view had no modifiers.

**Fix.** An expression has a length for each text within its type, and `pad_chars` applies them where a value becomes a result or text.
Comparisons, hashes and stored values stay without padding. The `CHAR` columns of a new view record their lengths.

**Stored views.** A view or sink of 39e6f95 keeps its plan, so `concat(x::char(4), '.')` and `coalesce(n, 0)::text` keep their earlier text,
also for new events. Planning it again was rejected: such text can be a group key or a hashed value, so old and new events would form two
groups, and the stored text does not show its operands. The changelog gives the rebuild.

**Test.** `type_modifiers.slt`, `SqlFileTest.padsCharValuesInArrays` and `StreamSemanticsTest.padsTheCharColumnsOfAView`.
