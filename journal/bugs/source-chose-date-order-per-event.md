# A source chose the order of day and month for each event

**Who found it.** A model-run review of the same fault in text files.

**How it showed.** Without `date_order`, one source read `04.16.2026` as April 16 and `04.03.2026` as March 4, so nothing showed
that its producer writes the month first. It also accepted both `15/04/2026` and `04/16/2026`.

**Cause.** `DateFormat` took the order from each value that has a field above 12.

**Fix.** The value no longer decides. A date with periods starts with the day, and any other needs `date_order` unless its day
equals its month. Such events of an existing source are now error rows. The earlier test required the guess, and now requires the
errors.

**Test.** `JsonDecoderTest.neverGuessesTheOrderOfDayAndMonth`.
