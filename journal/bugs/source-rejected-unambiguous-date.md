# A source rejected an unambiguous date

**Who found it.** A model-run comparison with 39e6f95.

**How it showed.** Without `date_order`, an event with `15/04/2026` was an error row. 39e6f95 read it.

**Cause.** [An earlier fix](source-chose-date-order-per-event.md) refused every date with slashes or hyphens, although such a date
was only read if it had one meaning.

**Fix.** It is read again. `04.16.2026` stays an error: dates with periods start with the day, so reading it would give one producer
both orders and hide that its `04.03.2026` is misread.

**Test.** `JsonDecoderTest.neverGuessesTheOrderOfDayAndMonth`.
