# make_timestamptz inverted a numeric offset

**Who found it.** An independent model-run test of clients, shortly after 5caccb41.

**How it showed.** `make_timestamptz(2026, 1, 1, 10, 0, 0, '+02:00')` was 12:00 UTC instead of 08:00.

**Cause.** It read the offset with the POSIX sign of `AT TIME ZONE`.

**Fix.** A number is read as in a timestamp, and needs a sign.

**Test.** `inferred_types.slt`.
