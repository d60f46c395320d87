# PREPARE lost character types, and EXECUTE did not cast

**Who found it.** An independent model-run comparison with PostgreSQL at 5caccb41.

**How it showed.** After `PREPARE p(char(5))`, `EXECUTE p('HAM  ')` found no row of a `CHAR` column. `EXECUTE p(1.5)` for an integer was 22P02, and a `double` became a `numeric` of 17 digits.

**Cause.** The declared types passed through the OIDs of results, where every string is `text`. Arguments were cast to text instead of the type of their parameter.

**Fix.** Parameters have their own OIDs, and each argument is cast to its parameter type first.

**Test.** `inferred_types.slt`.

**Later.** That cast was explicit, so `EXECUTE p(true)` was accepted for an `integer`. An argument is now assigned, and such a call is 42804 (`inferred_types.slt`).
An independent model-run test of SQL then showed that the assignment alone kept the padding of a `CHAR` argument for a `text` or `varchar` parameter. A cast to the parameter's type now follows it.
