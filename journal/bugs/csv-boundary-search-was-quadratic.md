# Each part of a CSV file parsed the file from its start

**Who found it.** The project's own record of the parallel reader.

**How it showed.** If every quoted value started with a space or a quote, as in `" Kiel"`, the work was quadratic in the number of parts.

**Cause.** The backward search of `RecordBoundaries` ended only at a quote that can only open a value.

**Fix.** It also ends at quotes between ordinary ASCII text and a separator, after which no value is open. The boundaries of a valid file are unchanged.
The search still reaches the start if no quoted value starts or ends with ordinary text, as in a column of only `","`: such quotes can open as well as close.
A linear read must leave such a range to the preceding part. Both neighbors must then apply the same rule, or rows are repeated, so that needs a new component of splits for mixed releases. It was not built.

**Test.** `FilePartTest.boundaryNeedsNoValueThatStartsWithText`. `FilePartCostTest` is an expected failure.
