# `to_char` printed a zone's current abbreviation for past times

**Who found it.** A model-run comparison with PostgreSQL.

**How it showed.** `TZ` gave `MSK` for July 2005 in Moscow instead of `MSD`, `CET` for local mean time, `UTC` in the zone `GMT`, and `-05` in `EST`.

**Cause.** The JDK has only the current names of a zone, and a fixed offset keeps no name.

**Fix.** `ZoneAbbreviations` takes the name from Joda-Time's copy of the IANA database, if its offset is the JDK's, or else from the session's zone name. From 1970 to 2024, all zones of PostgreSQL 15 that Crossdock knows then agreed, except `WET` and `MET`, which the later database redefines, and the summers of `Africa/Windhoek`, which Joda-Time names `WAT`.

**Test.** `FunctionDifferentialTest.printsTheZoneAbbreviationOfEachTime`.
