# QUALIFY filtered the input column of an output name

**Who found it.** An independent model-run test of files and SQL extensions at 5caccb41.

**How it showed.** `SELECT fuel - lag(fuel) OVER (...) AS fuel ... QUALIFY fuel > 0` returned NULL and negative rows.

**Cause.** Outputs were tried last, even after the columns of enclosing queries.

**Fix.** Such a name is 42702, because other engines disagree about its meaning. The operands of window and aggregate functions stay input columns.

**Test.** `extensions.slt`.
