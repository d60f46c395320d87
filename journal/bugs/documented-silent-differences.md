# Back references, CHAR patterns, "char" and array subscripts differed silently

**Who found it.** A model-run review of the manual and the journal at 39e6f95.

**How it showed.** With a back reference, `(a|ab)(c|bcd)(d*)` took the first alternatives instead of the longest. `'a'::char(3) LIKE 'a'` was true. `65::"char"` was `6`. One subscript of a two-dimensional array returned an array instead of NULL.

**Cause.** `PreferenceMatcher` could not match back references, so the JDK's groups were used. `CHAR` values are held without padding, and types have no length. `"char"` is held as `CHAR(1)`, and a matrix as an array of arrays.

**Fix.** `PreferenceMatcher` tries the divisions of the match in order of preference until the back references agree. `CharPadding` follows the declared length from a column or cast, and pads the operand of a pattern match. Where the length is lost and padding could matter, and for the other two forms, the query fails with 0A000.

**Test.** `function_results.slt` and `extensions.slt`.
