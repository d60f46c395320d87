# `GMT+1` after the sample was read as west of Greenwich

**Who found it.** An independent model-run test of files and exports at 5caccb41.

**How it showed.** In London times that change from `GMT` to `GMT+1` after 20,000 rows or in a later file, 10:00 was 11:00 UTC.

**Cause.** Only the sample's offsets were checked.

**Fix.** The readers check every value of an inferred `TIMESTAMPTZ` column. Cost: its ISO values are parsed twice, and others do not take the byte parser.

**Test.** `FileLoadTest.ambiguousZoneOffsetIsAnErrorInAnyRowOfAnInferredColumn`.
