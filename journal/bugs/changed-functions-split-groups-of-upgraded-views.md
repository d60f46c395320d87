# Changed function results split the groups of upgraded views

**Who found it.** An independent model-run test of upgrades at f0d47fe. No release had this bug.

**How it showed.** A view of either release that groups by `quote_literal(flag)` had both `'f'` and `'false'` after the upgrade.

**Cause.** A stored plan names its functions, and their results had been corrected. A review of the kernels found the same in
`quote_nullable`, the scale of `%`, the sign of an interval's fraction in `to_char`, the groups of a pattern with a back reference, and `MS`
with `US` in `to_timestamp`. A date template that sets a field twice turned events into error rows.

**Fix.** The `EvaluationContext` of a plan has a `functionVersion`, and these kernels keep their earlier results if it is absent. [New
names](path-errors-rejected-events-of-upgraded-streams.md) were rejected: more than ten functions would need one, and `EXPLAIN` would show them.

The cost is one stored field, and that such a view differs from its query until it is created again. A plan of f0d47fe lacks the
field too, which needed [a second fix](views-of-f0d47fe-got-earlier-function-results.md).

**Test.** `FunctionVersionTest` and `UpgradedStreamTest`. Its `viewsOfTheSecondReleaseHaveTheTextOfTheirQueries` is an expected failure for
the remaining difference.
