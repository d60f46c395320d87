# Spark's write for an audit branch replaced the live rows

**Who found it.** An independent model-run test of clients at 3466ec89.

**How it showed.** After `write.wap.enabled` was set, an `INSERT OVERWRITE` with `spark.wap.branch` changed the table itself.

**Cause.** The catalog accepted and discarded every `write.*` property, so Spark ignored its branch setting.

**Fix.** Enabling that property is refused. The row-level modes of a registered table are no longer shown, because a client could
not change them to copy-on-write.

**Test.** `ExternalCommitTest.refusesToEnableWriteAuditPublish`.
