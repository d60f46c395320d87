# try_cast raised an error for NaN and infinity

**Who found it.** An independent model-run test of files and SQL extensions at 5caccb41.

**How it showed.** One `'NaN'` cast to `NUMERIC`, or `'infinity'` to a date, failed the query with 0A000.

**Cause.** Only the SQLSTATE classes 21 and 22 became NULL.

**Fix.** 0A000 and 54000 of the cast do too. An unsupported pair of types is still refused when the query is planned.

**Test.** `extensions.slt`.
