# Upgraded views misread the state of some aggregates

**Who found it.** An independent model-run test of the operator's procedures at 39e6f95.

**How it showed.** After the upgrade from 6420d16, `regr_avgy` was 101 instead of 200, and `approx_count_distinct` counted each JSON document twice.
`max` of JSON was by text in old groups and by value in new ones.

**Cause.** `regr_avgy` and `regr_syy` had moved their argument to the sums where the old state has x. JSON had changed from hashing and ordering by
text to doing so by value.

**Fix.** The two functions read the sums of y, which both releases filled correctly. So a state that mixes both needs no conversion, and its rows are
computed again. A sketch or an extreme has lost its values and cannot be converted; `JsonStateUpgrade` casts the argument to text in the plan of a view
that still has the first format's state. A sketch to which 39e6f95 added hashes stays too high until the view is replaced.

**Test.** `UpgradedStreamTest`, the views `aggregates_*`, `deviations` and `hopping`.
