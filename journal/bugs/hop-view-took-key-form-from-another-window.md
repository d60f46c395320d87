# A HOP view took the form of a key from another window

**Who found it.** A model-run comparison of `HOP` views with their batch queries.

**How it showed.** With a `DISTINCT` aggregate, a window whose only event had the key `2.50` showed `2.5`. The same happened to `0`
and `-0`, to `1 day` and `24 hours`, and to JSON values and arrays. 76 views with other choices of window bounds and expressions as
keys were right.

**Cause.** A row of `DistinctValues` covers several windows, and has the minimum form of their keys. A flush added that form to the
group of each window.

**Fix.** The flush no longer affects the form of a key. The groups take their input before the distinct values do, so each has a
form by then. Stored groups keep the form that they have; create the view again to correct them.

**Test.** `StreamIsolationTest.keepsTheFormOfAKeyWithinItsWindows`.
