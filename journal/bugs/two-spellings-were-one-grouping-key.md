# Two spellings of one condition were one key of grouping sets

**Who found it.** An independent model-run comparison with PostgreSQL.

**How it showed.** `SELECT k BETWEEN 1 AND 2, k >= 1 AND k <= 2 ... GROUP BY GROUPING SETS ((1), (2))` had no NULLs.

**Cause.** The [earlier fix](grouping-sets-matched-other-key.md) listed forms that PostgreSQL keeps apart. But PostgreSQL analyzes these two to one expression; they are two keys because they are two select items.

**Fix.** A select item that a grouping set names is a separate key if an earlier one reads the same columns. Keys that are written as expressions stay apart if they call different functions.

**Test.** `equal_grouping_keys.slt`, which also runs on PostgreSQL.
