# Another cluster's log was accepted if an earlier release had written it

**Who found it.** An independent model-run test of the fix for foreign logs.

**How it showed.** A master of an upgraded cluster started with the directory of another cluster of 39e6f95, whose log was
shorter but had a higher term. It passed the comparison at startup, and then no master accepted a login.

**Cause.** That log has no marker, and ended before the first marker of the upgraded cluster, so it counted as a prefix.

**Fix.** The comparison also includes the cluster id, which 39e6f95 already logged. Two histories of one cluster that differ
only before the upgrade still cannot be distinguished.

**Test.** `WarehouseOwnershipTest.distinguishesTheLogsOfTwoClustersWithoutMarkers`.
