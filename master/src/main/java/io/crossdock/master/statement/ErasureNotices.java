package io.crossdock.master.statement;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.garbage.RetainedVersions;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.QualifiedName;

/** Names what keeps the rows that an erasure cannot remove by itself, and the step that does. */
final class ErasureNotices {
  private ErasureNotices() {}

  /** Blocks. */
  static void addNotices(QualifiedName name, StatementScope scope) {
    Relation table =
        Relations.getRelation(scope.transaction(), scope.resolveSchema(name), name.name());
    MasterContext context = scope.services().context();
    RetainedVersions.findRefusal(
            context.log().getLocalSnapshot(),
            context.blobStore(),
            requireNonNull(table.directory()))
        .ifPresent(cause ->
            scope.addNotice(
                "erased rows stay in the bucket until it permits s3:DeleteObject, s3:ListBucketVersions and s3:DeleteObjectVersion, and any Object Lock has ended: "
                    + cause));
  }
}
