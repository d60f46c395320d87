# A stream froze the clock and the catalog

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** `max(now())`, `VALUES (now())`, `age(ts)`, `'yesterday'` and joins with catalog relations were accepted in a
view, and kept the values of its creation.

**Cause.** The check for clock functions ran on the logical plan, after the conversion had evaluated some constants. It did not
know `age` with one argument or relative times, and catalog relations are planned as constant rows.

**Fix.** The conversion of a stream runs the check before it evaluates any constant. The check knows the other forms, and the
resolver refuses catalog relations and system tables. Stored streams keep running with their frozen values.

**Test.** The refused queries of `StreamSemanticsTest`.
