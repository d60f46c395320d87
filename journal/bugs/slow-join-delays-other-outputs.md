# One slow join stops the other outputs of its source

**Who found it.** The project's own record. An independent model-run test of overload reproduced it at 39e6f95.

**How it showed.** A plain view lagged by more than 60 s while another view of its source loaded a joined query.

**Cause.** All outputs of a source share each checkpoint, which waits for the joined tables.

**Fix.** Open, and no fix was tried. A checkpoint would have to complete without an output that is still loading, which changes
the checkpoint protocol.

**Test.** `SourceFaultTest.slowJoinDelaysNoOtherView` is an expected failure.
