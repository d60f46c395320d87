# Large window frames and peer groups did not spill

**Who found it.** The project's own record of known limits at 5caccb41.

**How it showed.** `count(s) OVER (ORDER BY i ROWS BETWEEN CURRENT ROW AND 1400 FOLLOWING)` over wide rows failed with 53200 after 60 s. So did a running sum whose order had one large peer group.

**Cause.** A spilled partition kept all rows between the current one and each bounded end of its frame.

**Fix.** If those rows do not fit, `BoundaryBlocks` keeps only the blocks at the current row and at the ends of its frames and peer groups. An end that falls on a gap advances into it block by block,
so the searches for `RANGE` and `GROUPS` bounds need no index. An aggregate merges the summaries of the blocks in a gap, and a value function reads its page.

Each end reads the partition about once. A partition whose frames fit takes the former path. A window with a function that is not mergeable, such as `string_agg`, still needs its frames in memory.

**Test.** `WindowOperatorTest.spillsFramesAndPeerGroupsThatExceedMemory` and `WorkerLimitsTest.spillsWindowWhoseBoundedFrameExceedsMemory`.
`LargeWindowFrameTest` has an expected failure for `string_agg`.
