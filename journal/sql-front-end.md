# SQL front end: how much of Calcite to use

## Problem

Analysts expect PostgreSQL's answers, and a short query should take a few milliseconds in total. In a trial before
the build, stock Calcite 1.42 took 6 ms (warm median) to parse, validate, convert and decorrelate a TPC-H query, and
differed from PostgreSQL in many defaults: `avg` of integers, `CAST(2.5 AS int)`, padded `CASE` results, `'a' = 'a '`,
`2 ^ 3`, and the precedence of `::` in its Babel parser. The engine's function registry already decides types, so
Calcite's type system would be a second copy of the same rules.

## Options

| Option | Result |
| --- | --- |
| Configure Calcite's type system, coercions and convertlets to match | Not built. Each type rule would exist twice, and the simplifier would still rewrite expressions by its own semantics |
| Own parser and binder, no Calcite | Not built. Scoping, grouping checks and clause order are work that a library already does |
| **Calcite for structure, with opaque scalar expressions** | Chosen |

Every scalar expression is a `ConstructCall` whose operator Calcite cannot interpret, and every value has one placeholder
type. Calcite registers scopes, checks grouping and builds the algebra. No rule, simplification or metadata query runs.
One bottom-up pass then assigns types from the registries and emits plan records.

The grammar takes `WITH`, set operations, `WHERE`, `GROUP BY`, `HAVING` and `ORDER BY` from Calcite's template at build
time. The plan was to patch the template in a few places. That underestimated the differences: comments, dollar quotes,
operators, reserved words, precedence, type names, the binding of the comma in `FROM` and frame clauses all differ, so the
lexer and the expression and `FROM` parsers are our own. Only the productions in use are generated.

Reading the validator showed three name rules that had to be replaced as well. It merges `USING` columns only in select
lists and `GROUP BY`, and asserts that there are two tables. It reads `ORDER BY x + 1` with `x` as an output name. And it
renames repeated column names.

## Decorrelation

We first planned to use Calcite's `TopDownGeneralDecorrelator`. With `s(x) = 1, 2, 3` and `t(a, b) = (1, 2), (5, 5)`, its plans
for these queries were wrong or incomplete:

| Query | Plan |
| --- | --- |
| `SELECT x FROM s WHERE EXISTS (SELECT 1 FROM t WHERE a = x AND b = x)` | Drops `a = x`, so it returns 2 instead of no row |
| `SELECT x, m FROM s, LATERAL (SELECT max(b) m FROM t WHERE a = x) l` | An inner join, which loses `x` = 2 and 3 |
| `... FROM s LEFT JOIN t ON EXISTS (SELECT 1 FROM t u WHERE u.a = x AND u.b = t.b)` | Still has the subquery |
| `SELECT x, e FROM s, unnest(ARRAY[x, x + 1]) u (e)` | Still has the correlation |

Its constructor is private, so it cannot be corrected in a subclass. Decorrelation therefore works on plan records, where
unique column ids remove all index arithmetic. It first tries to lift the correlated predicates into a join condition,
which reads no input twice. Otherwise it joins the distinct outer values into the subquery (Neumann and Kemper).

A correlated scalar subquery is grouped by its key, and the row count is checked after the join. Checking in the aggregate
would raise 21000 for a key that no outer row has.

## Measurements

Parsing and planning, without the optimizer, of one instance of each of the 16 freight templates, in one JVM on a shared
32-core machine with a load average of 20. Single run.

| State | Median | Maximum |
| --- | --- | --- |
| First query, class loading included | 967 ms | |
| First round after `SqlPlanner.warmUp()` (2.3 s) | 2.2 ms | 4.3 ms |
| Round 21 | 0.70 ms | 1.6 ms |
| Round 201 | 0.15 ms | 0.43 ms |
| Round 2,001 | 0.08 ms | 0.18 ms |

Parsing is cheap enough that a statement holds only its text, and each plan parses it again. There is no plan cache.
