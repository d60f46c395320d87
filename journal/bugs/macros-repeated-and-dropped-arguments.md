# Substitution repeated and dropped arguments

**Who found it.** An independent model-run test of derived data and batch features at 08d80972.

**How it showed.** `max_by(x, y)` with `random()` in `y` returned rows whose key was NULL. A user function `a - a` of `(SELECT random())` was not 0.
One that ignores its argument returned a row for each input row of `f(count(*))`.

**Cause.** Both were expanded by copying the argument's syntax tree to each use.

**Fix.** `max_by` and `min_by` are aggregates of two arguments. An argument with a subquery or an aggregate is converted once, and bound for the body.

**Test.** `extensions.slt` and `user_functions.slt`.
