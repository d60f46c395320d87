# Upgraded plans wrote numbers that were wrong by powers of ten

**Who found it.** An independent model-run test of the operator's procedures at 39e6f95.

**How it showed.** After the upgrade from 6420d16, a sink stored 10 for `2.00 * 0.05`, and a view's `stddev` was 10,000 times too small. A view with
`variance` of equal values failed for good with a `ClassCastException`. Unfinished runs were affected too.

**Cause.** The stored plans have `NUMERIC(38, 20)` for calls that now return `NUMERIC` without a precision. Kernels and accumulators assumed
their own result type, and appended unscaled values to a vector of the plan's type.

**Fix.** `FunctionRegistry` and `AggregateRegistry` give each kernel a vector of its own type, and `ResultConverter` casts the results if the plan has
another, with the underflow error of 6420d16. Rescaling in `Decimal128.appendTo` would have left the product kernel and the zero variance wrong.
Planning the text again would change the column and state types. The catalog upgrade marks the state files that 39e6f95 wrote for such a view, and the
restore computes their rows again, once, in time proportional to their size. Appended rows, and state that accumulated wrong arguments, cannot be repaired.
Old plans pay one cast and copy per converted call (not measured).

**Test.** `UpgradedStreamTest`: about 1,650 generated calls, on directories of 6420d16, of 39e6f95, and of the first after an upgrade to the second.
