# A parameter that was used twice was truncated to its first type

**Who found it.** An independent model-run test of clients, import and export at 39e6f95.

**How it showed.** `INSERT INTO scans (day, scanned_at) VALUES ($1, $1)` stored midnight. `SELECT scanned_at > $1 FROM scans
WHERE day <= $1` compared with a date. The parameter `{1.5,2.25}` became `{1.50,2.25}`.

**Cause.** The first conversion fixed the type, and the other occurrences were cast from it. `WHERE` is converted before the
select list, unlike in PostgreSQL. A numeric array had one scale.

**Fix.** `ParameterTypes` raises 42P08 if an untyped occurrence needs what the first type discards; lossless pairs, which
PostgreSQL also rejects, keep working. The select list can replace a date or timestamp type that `WHERE` inferred. An array
with several scales is unconstrained.

**Test.** `SqlPlannerTest.parameterIsNotTruncatedToTheTypeOfAnotherOccurrence` and
`selectListDeterminesParameterTypeBeforeWhere`; `OperationsTest.elementsOfNumericArrayParameterKeepTheirScales`.
