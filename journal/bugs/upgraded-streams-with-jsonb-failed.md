# Upgraded streams that used JSONB failed for good

**Who found it.** An independent model-run test of the operator's procedures at 39e6f95.

**How it showed.** A view of 6420d16 that joined a `JSONB` column, or called `jsonb_extract_path` or `jsonb || jsonb`, failed after the upgrade, also after `RESUME JOB`.

**Cause.** 6420d16 had one JSON type. Its plans name `json` where tables and these overloads now have `jsonb`, and two checks demanded equal types.

**Fix.** Both checks accept `json` for `jsonb`, the join also inside arrays and rows. Both types are text, and the kernels already accept text that is not normalized.

**Test.** `UpgradedStreamTest`, the views `by_region` and `functions_*`.
