# One function call on constants ended a master

**Who found it.** A model-run search for allocations that the [heap monitor of runs](job-ended-every-master.md) misses.

**How it showed.** `SELECT lpad('x', 60000000, chr(128512))` ended a 384 MB master. Any role can send it.

**Cause.** The limit on a value's size counted the characters of the padding and not its bytes, and nothing checked the heap before
the string was built. `jsonb_pretty`, `encode` with `escape` and the normalization of JSON numbers such as `1e1999` also expanded without a check.

**Fix.** Each checks the size of its result first, or writes to a `TextBuffer`, which does. This covers the calls that were found.
It does not prove that every allocation has a check.

**Test.** `MasterLimitsTest.jobWhoseConstantExpandsBeyondTheHeapFailsAlone`.
