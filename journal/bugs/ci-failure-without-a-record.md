# A full test run failed, and no record of it remains

**Who found it.** The continuous integration of a change after 39e6f95.

**How it showed.** `.ci/run` exited with 1 after 1,186 s, about the duration of a passing run.

**Cause.** Unknown: neither the code of that change nor its output was kept. On 39e6f95, two runs passed on an idle
machine, and one failed its fault scenarios at a load average above 300.

**Fix.** None for the failure itself. One possible cause of other failures is removed: an interrupted installation of a
client no longer counts as complete.

**Test.** None.
