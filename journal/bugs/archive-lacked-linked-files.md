# The archive lacked files that its manual links to

**Who found it.** An independent model-run check of the documents at `5caccb41`.

**How it showed.** Six links of the unpacked manual led nowhere, among them the example of overdue alerts.

**Cause.** `scripts/package.sh` copied `docs`, but not the files in the modules and in `examples` to which it links.

**Fix.** It copies them too.

**Test.** `MixedWorkloadTest` follows every relative link of the unpacked manual.
