# `read_csv` dropped time zones

**Who found it.** An independent model-run test of clients, import and export at 39e6f95.

**How it showed.** `10:00:00 CET` and `10:00:00 PST` became equal timestamps, and `2026-01-15T103000` a date.

**Cause.** Inference had its own patterns for zones and times, which accepted less than the parser.

**Fix.** Inference asks the date parser which fields a value has.

**Test.** `FileDetectionTest.inferredTypeKeepsTimeAndZone`.
