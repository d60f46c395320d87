# Nested user functions around an aggregate hung the planning

**Who found it.** An independent model-run test of overload at 5caccb41.

**How it showed.** 22 nested calls around `sum(amount)`, of a function that uses its parameter three times, ignored `statement_timeout` and a cancel request.

**Cause.** An argument with an aggregate or subquery is bound once, so the limit of 10,000 nodes counted it once. The converted expression shares it, and the planner walks all 3^22 paths.

**Fix.** `FunctionExpander` also counts each reference with the size of its argument, and refuses more than 100,000 nodes with 54001.

**Test.** `PlanningCancellationTest.exponentialRepetitionOfABoundArgumentIsRefused`.
