# to_timestamp refused a fraction that rounds up to a second

**Who found it.** An independent model-run comparison of the SQL fixes with PostgreSQL 15, f0d47fe and 39e6f95.

**How it showed.** `to_timestamp('2020 01.96', 'YYYY SS.FF1')` failed with 22008. It worked at f0d47fe.

**Cause.** The range check for the sum of `MS` and `US` also applied to the rounded value of `FF1` to `FF5`.

**Fix.** The check applies only with `MS`.

**Test.** `function_results.slt`.
