# A delayed duplicate of a part failed an export

**Who found it.** An independent model-run test of the dependencies at 39e6f95, as a lead.

**How it showed.** While a proxy slowly delivered a duplicate of `UploadPart`, `COPY TO` failed with 58030.

**Cause.** Garage answers the completion with 400 `InvalidPart` until the duplicate has arrived, and that status was final.

**Fix.** An export repeats the completion for 20 s after this error. A duplicate that takes longer still fails it, without
changing the object.

**Test.** `S3BlobStoreTest.exportOutlastsADuplicateOfItsPart`.
