# A slow lookup stopped the final rows beside an idle partition

**Who found it.** An independent model-run test of the new watermark rule, before its release.

**How it showed.** A sink with `allowed_lateness` appended none of 60 windows while one partition was idle and its looked-up table kept changing and took over 3 s to load.

**Cause.** Each slow load replaces the reader, which owned the monitor of end offsets. A new monitor needs 10 s of replies before a partition counts as idle.

**Fix.** The source task keeps one monitor per source for its whole epoch.

**Test.** `AllowedLatenessTest.idleSourceFollowsOtherSourceWhileSlowLookupIsLoadedRepeatedly`. Only the script that found the bug was run without the fix.
