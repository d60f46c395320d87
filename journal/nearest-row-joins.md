# Joins that tested every pair

## Problem

Four ordinary forms were quadratic: the latest earlier row of a key, `a = b OR (a IS NULL AND b IS NULL)`, a join on one of two keys, and `= ANY (array)`.
At 100,000 rows per side, each took over 15 s.

## The nearest row

| Option | Decision |
| --- | --- |
| A join type that stops at its first match | Not built. It changes the operator, its spilling and the stored plans |
| A window over the union of both inputs | Not built. It sorts the outer rows too, and needs a plan of its own for each spelling |
| Give each inner row the next time of its key, and join on the range | Chosen; `ASOF JOIN` already does that |

The rewrite changes only the subquery, into an equivalent one that is still correlated. So the guards of the decorrelation, and its treatment of scalar, lateral and
outer forms, apply unchanged. It uses `lag` in the query's own order, so ties select the same row as before.

It requires an equality. Without one, the window is one task's sort of the whole table, which is worse than the old plan for a few outer rows.

With Zipf keys, 2 and 8 million inner rows take 0.43 and 1.51 CPU-s as `max`, and 0.31 and 1.43 as `LIMIT 1` (single runs). Before, four times the rows took 17 times the CPU.

## Alternative keys

A union of one join per key would compute both inputs several times, and needs row ids to remove the pairs that match twice. Instead each input repeats its rows once per
alternative, with that alternative's key, and one join keeps a pair only for the first alternative that it satisfies. That cannot preserve a side, so outer joins stay quadratic.

This rewrite and that of arrays follow the choice of the join order, and apply only to joins without a key. Earlier, they would also double the inputs that another path joins by equalities.

500 generated queries of these forms and of skewed joins equalled PostgreSQL's results. 110 of their plans had the window, 39 the array and 18 the alternatives.

## Open

- A join followed by `DISTINCT ON` still visits every earlier row.
- So does a subquery on a derived table with an expression that can fail, such as `m * 5`: the window would evaluate it for the rows of all keys.
- One task sorts a key with many rows, unless the window can [divide it](hot-keys.md).
