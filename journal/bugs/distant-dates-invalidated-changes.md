# Dates before the year 1 or after 9999 invalidated changes

**Who found it.** Independent model-run tests of connectors and reports at 5caccb41.

**How it showed.** Such a change, or one with an infinite date, was invalid with "time zone displacement out of range".

**Cause.** Avro's and Debezium's dates reach the JSON decoder in ISO 8601, whose signed years are no SQL literals.

**Fix.** The decoder converts them. Debezium's infinite date is still invalid, because `DATE` has no infinity, but the reason names it.

**Test.** `RecordDecoderTest.readsDistantDatesAndNamesInfiniteOnes`.
