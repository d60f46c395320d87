# to_timestamp rounds the fraction of the local time

**Who found it.** An independent model-run comparison with PostgreSQL 15. 39e6f95 has the same results.

**How it showed.** With `FF1`, `1990-12-31 23:59:59.95` is rounded up, and down in PostgreSQL. A time that rounds into the repeated hour of a
clock change also differs.

**Cause.** The scanner rounds the fraction as it reads it. PostgreSQL rounds the instant, and a tie away from 2000-01-01.

**Fix.** The scanner keeps the fraction, converts the whole second to an instant, and rounds then. That also removed an exception from the
range check of the fraction.

**Test.** `timestamp_rounding.slt`.
