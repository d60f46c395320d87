# `date_order` was ignored after a weekday or a time

**Who found it.** An independent model-run test of files and exports at 5caccb41.

**How it showed.** With `'dmy'`, `Fri 03/04/2026 10:30`, `10:30:00 03.04.2026` and `{03/04/2026}` in a CSV `date[]` were 4 March, in files and Kafka sources.

**Cause.** `DateFormat` rewrote only values that start with the date, and the reader of delimited files passed nested values to the parser of SQL literals.

**Fix.** `DateFormat` finds the three numbers after any weekday, time or zone, before any suffix, and also between spaces. `NestedText` passes each scalar through it.
Cost: without the option, such a value is now ambiguous like any other, and nested values with dates do not take the byte parser.

**Test.** `FileLoadTest.dateOrderAppliesWhereverTheDateIsInTheValue` and `dateOrderAppliesToNestedValuesOfDelimitedFile`.
