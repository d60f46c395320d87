# A MERGE ran out of memory after a worker's loss

**Who found it.** The project's CI on 6882ecd. The same commit had passed a full run before.

**How it showed.** `WriteRecoveryTest` merges 1,500,000 rows on two workers of 768 MB and kills one. The statement failed with 53200:
"an allocation of 139563869 bytes is refused, because 234234928 of the heap's 510027355 usable bytes are in use".

**Cause.** `MERGE` finds rows that match twice with a window over file path and position. `GroupTable` stores each distinct string once,
and copies it for every group when the keys are read. It reported only the memory before that copy, so the window reserved nothing for
750,000 copies of the path. A passing run with a trace allocated 130 MB there, beside 254 MB of live data. The outcome depended on the
length of the warehouse's path and on the surviving worker's other data. 39e6f95 has the same code, and aggregations by a string and
another key had the same gap.

**Fix.** `GroupTable.getRetainedBytes` includes the copies from the moment that a group is added. Such windows and aggregations spill
earlier. In three traced runs of the test, no allocation reached 42 MB. A join's table is exempt, because nothing reads its keys.

**Test.** `GroupTableTest.retainedBytesIncludeTheCopiesOfInternedStrings`. `WriteRecoveryTest` is unchanged.
