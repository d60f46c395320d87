# Views of f0d47fe got earlier function results

**Who found it.** An independent model-run test of upgrades. No release had this bug.

**How it showed.** In a stored plan of f0d47fe, `quote_literal(false)` changed from `'false'` to `'f'` at the upgrade. The scale of `%`, the sign
of an interval's fraction and the groups of a pattern with a back reference changed too.

**Cause.** A plan without a `functionVersion` [got the results of 39e6f95](changed-functions-split-groups-of-upgraded-views.md). f0d47fe had the
corrected results, but stored no version either.

**Fix.** f0d47fe stored the field `isStream`, and 39e6f95 did not. `EvaluationContext` derives a missing version from that field's presence, and
stores the result. An older plan that f0d47fe has written again, as at `PAUSE JOB`, keeps the results that it had on f0d47fe.

**Test.** `FunctionVersionTest`, which now also decodes the context of f0d47fe.
