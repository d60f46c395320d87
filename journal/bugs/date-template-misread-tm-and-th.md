# Date templates took `TM` for `FM`, and omitted `TH`

**Who found it.** An independent model-run comparison with PostgreSQL at 5caccb41.

**How it showed.** `TMDD` gave `5` instead of `05`. `TH` after `MS`, `US`, `FF1` and `Y,YYY` printed nothing.

**Cause.** `TM` set the fill mode of every pattern, and those patterns bypassed the ordinal suffix.

**Fix.** `TM` removes only the padding of month and day names. All numbers pass `appendOrdinalSuffix`.

**Test.** `value_formats.slt`.
