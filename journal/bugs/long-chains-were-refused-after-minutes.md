# Long chains were refused after minutes

**Who found it.** `LargeStatementTest.refusesStatementsBeyondLimits`, on a machine with a load average above 100.

**How it showed.** A statement that must fail with 54001 ran into the test's timeout of 120 s. Planned alone, a `UNION` of 100,000
queries and a `CROSS JOIN` of 11,000 tables each had no result after 20 s.

**Cause.** Two steps took quadratic time before any limit applied. Calcite's parser searches all remaining operators for each set
operation, and cannot be cancelled meanwhile; only a stack overflow then refused the chain. Its validator adds each `FROM` item to the scope of every
join above it, and the items were counted after the validation.

**Fix.** `SetOperationChain` builds the tree in one pass, and refuses more than 10,000 operands. The parser also counts the items of each
`FROM` clause.

**Cost.** The limit on operands is new. Before, it depended on the thread's stack and on which methods were compiled.

**Test.** `SqlParserTest.refusesChainBeyondLimit`.
