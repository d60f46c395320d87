# Binary oid parameters failed, and binary dates had no range check

**Who found it.** An independent model-run reading of the client protocol's source code.

**How it showed.** By reading: an `oid` of 4 bytes failed with 22P03, and a date or timestamp before 4714 BC was accepted.

**Cause.** `oid` is held as `BIGINT` and was read as one. The decoder excluded only infinity.

**Fix.** A declared `oid` is read as an unsigned integer of 4 bytes. Dates and timestamps get the range check of their text form.
The first fix missed the elements of a binary `oid[]`, which psycopg sends for a list of `Oid`; they are now read the same way.

**Test.** `ValueFormatsTest`.
