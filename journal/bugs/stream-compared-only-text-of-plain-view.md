# A stream accepted any plain view with the same text

**Who found it.** An independent model-run test of access control and everyday use at 5caccb41.

**How it showed.** After `CREATE OR REPLACE VIEW` with another `search_path` or `TimeZone`, a materialized view stayed on the old table or literal. A role whose view had been dropped created one with the same text, and its stream resumed with the first owner's privileges.

**Cause.** `DependencyChecks` compared only the text, and checked the inputs only for the stored role.

**Fix.** `PlannedViews` also compares the inputs, and requires that the current view's owner may read them. From format 5, a dependency stores the time zone, column list, inputs and functions. A replacement in another zone stays allowed if both zones give the same plan, which costs two more plannings in that case.

**Test.** `OutputBindingTest.viewNeverRunsWithAPlainViewOfAnotherMeaning`, `viewDoesNotRegainThePrivilegesOfADroppedView` and `plainViewWithoutTimeLiteralCanBeReplacedInAnotherZone`.
