# CASCADE on a swapped view dropped the plain views of its successor

**Who found it.** An independent model-run test of everyday use at 5caccb41.

**How it showed.** After a swap, `DROP MATERIALIZED VIEW old CASCADE` dropped a plain view that read the new version.

**Cause.** For dbt, which renames a model and then drops it, `CASCADE` also matches the ids of a view's first inputs.

**Fix.** That rule no longer applies to a source or a swapped view while all inputs of the plain view exist. No cost.

**Test.** `ViewBindingTest.cascadeDropsOnlyTheViewsThatReadTheSwappedView`.
