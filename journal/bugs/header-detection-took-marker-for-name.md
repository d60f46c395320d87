# Header detection took a marker or a damaged value for a name

**Who found it.** An independent model-run test of the [single rule](../csv-headers.md).

**How it showed.** `Kiel,NaT`, `Kiel,<NA>` and `Kiel,Feb 30 2024` above dates, `Kiel,yes` above Booleans, and a truncated UUID in `COPY ... HEADER auto` were skipped as headers.

**Cause.** Any text with a letter counted as a name, except a short list of markers, and above any declared type.

**Fix.** A field is no evidence if it spells NULL or resembles its column's values. With declared columns, as in `COPY`, a header needs one of their names. A time or UUID above its like contradicts a header. Such files are 22P04.

**Test.** `CsvInferenceTest.requiresHeaderOptionIfTypesDoNotDecide` and `invalidValueOfAnotherDeclaredTypeIsAHeaderOnlyBesideADeclaredName`.
