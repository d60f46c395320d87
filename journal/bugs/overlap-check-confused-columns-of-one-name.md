# The check for overlapping sinks confused columns of one name, and refused negated operators

**Who found it.** An independent model-run test of sinks at 7144cd23.

**How it showed.** `h.hub_id IS NULL` of a joined table and `s.hub_id >= 100` of the source counted as exclusive, so two sinks appended one event twice. So did `w::numeric(5, 0) >= 5` and `w < 5`.
The filters `~` and `!~`, or `= ANY` and `<> ALL`, were refused, although 5caccb41 accepts them.

**Cause.** The solver's variables were the digests of the stored fingerprints, which have bare column names and omit casts. Each function was an unrelated variable.

**Fix.** A variable includes the table and the whole join condition of a joined column, and each cast that can round. A negated operator is the negation of its counterpart. The fingerprints are unchanged.
A first version had only the left keys, and kept every cast between kinds of types. An independent test showed that it still confused lookups, and refused `w IS NULL` beside `w > 5` for a `REAL`.
A comparison of two columns now also excludes their NULLs. A [later fix](overlap-check-equated-different-values.md) replaced the rules for casts and lookups.

**Test.** `SinkLifecycleTest.overlapCheckDistinguishesJoinedColumnsOfOneName`, `overlapCheckDistinguishesLookups` and `refusesSinksWhoseFiltersCanOverlap`.
