# `date_order` was ignored after a weekday or a time

**Who found it.** An independent model-run test of files and exports at 5caccb41.

**How it showed.** With `'dmy'`, `Fri 03/04/2026 10:30`, `10:30:00 03.04.2026` and `{03/04/2026}` in a CSV `date[]` were 4 March, in files and Kafka sources.

**Cause.** `DateFormat` rewrote only values that start with the date, and the reader of delimited files passed nested values to the parser of SQL literals.

**Fix.** `DateFormat` finds the three numbers after any weekday, time or zone, before any suffix, and also between spaces. `NestedText` passes each scalar through it.
Cost: without the option, such a value is now ambiguous like any other, and nested values with dates do not take the byte parser.

That fix refused unambiguous values too: `Mar 15 26 103000`, `Sun 03/15/26`, and `{03/04/2026,03/15/2026}`. A value with a month's name now has no order,
a second field above 12 also decides a two-digit year, and nested dates are part of the sample.

**Test.** `FileLoadTest.unambiguousDateNeedsNoOption`, `dateOrderAppliesWhereverTheDateIsInTheValue` and `dateOrderAppliesToNestedValuesOfDelimitedFile`.
