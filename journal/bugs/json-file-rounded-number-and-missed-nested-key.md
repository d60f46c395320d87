# A JSON file lost a digit and a nested value

**Who found it.** An independent model-run test of the [inferred numbers](inferred-double-rounded-numbers.md) and of [misspelt keys](copy-ignored-misspelt-json-key.md).

**How it showed.** `read_json` returned 9007199254740992 for `9007199254740993.0`. `COPY` stored NULL in `size.width` for the key `widht`.

**Cause.** JSON shared the CSV test of fractions, which leaves a zero fraction to a test of integers that JSON lacks. Only top-level keys were compared with the columns.

**Fix.** Every JSON number with a point or an exponent is tested. `NestedKeys` applies the rule for columns to each `ROW`; it parses objects only until each field has occurred.

**Test.** `FileLoadTest.jsonNumberWithAZeroFractionIsExactOrAnError` and `copyRefusesAMisspeltKeyOfANestedObject`.
