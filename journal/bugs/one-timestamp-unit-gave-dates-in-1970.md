# One `timestamp_unit` for a source gave dates in 1970

**Who found it.** A model-run test of 20858241.

**How it showed.** Debezium mixes units. With `'microseconds'`, `"ts_ms": 1773568800000` became 1970-01-21 without an error.

**Cause.** A source had one unit, and only a unit that is too large left the range of years.

**Fix.** `"timestamp_unit.column.field"` sets the unit at any depth, because the units also differ within one row. A unit that is 1,000 times
too small maps the years 971 to 2968 into 1969 and 1970, so an inherited unit must not give these two years. Zero is the same in all units.
A column's own unit is trusted, which keeps dates of birth readable.

| Rejected option | Reason |
| --- | --- |
| Choosing the unit by magnitude | It silently misreads real dates near 1970 |
| Requiring a unit for each column | It breaks every correct source with two timestamps |
| Rejecting such events of stored sources too | An upgraded view would silently send events that it accepted to its error table |

A statement that sets a unit stores an internal option that enables the rejection. A stored source without it kept returning 1970, as an independent model-run review of this journal at 5caccb41 noted.
Its readers now stop at such a value, and its outputs take the units that `ALTER SOURCE` then sets.

Outputs shared a decoder if their columns were equal. `ALTER SOURCE` can now change a unit, so the units are part of that key.

**Test.** `JsonDecoderTest.timestampNearTheEpochRequiresItsOwnUnit`, `RecordDecoderTest.uncheckedUnitNearTheEpochIsFatalUntilAStatementSetsTheUnits` and `StreamSafeguardsTest.eachOutputKeepsTheTimestampUnitsOfItsCreation`.
