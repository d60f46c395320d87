package io.crossdock.master.statement;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.garbage.RetainedVersions;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.QualifiedName;
import io.crossdock.streaming.checkpoint.StoppedReaders;

/** Names what keeps the rows that an erasure cannot remove by itself, and the step that does. */
final class ErasureNotices {
  private ErasureNotices() {}

  /** Must precede the erasure, which resets readers. Blocks. */
  static void addNotices(QualifiedName name, StatementScope scope) {
    Relation table =
        Relations.getRelation(scope.transaction(), scope.resolveSchema(name), name.name());
    if (table.metadataLocation() == null) {
      return;
    }
    for (StreamOutput reader : StoppedReaders.listReaders(scope.transaction(), table)) {
      String format =
          StoppedReaders.canReset(scope.transaction(), reader, table)
              ? "%s reads \"%s\" and is stopped; it keeps its own rows until RESUME JOB, which computes them again"
              : "%s is stopped and keeps a version of \"%s\" that can have erased rows, until its owner or a superuser resumes or drops it";
      scope.addNotice(format.formatted(formatName(reader, scope), table.name()));
    }
    StreamCatalog.findView(scope.transaction(), table.id()).stream()
        .flatMap(view -> StreamCatalog.listWithAncestors(scope.transaction(), view).stream())
        .filter(output -> !output.isRunning())
        .forEach(output ->
            scope.addNotice(
                "%s is stopped, so \"%s\" can keep erased rows until RESUME JOB"
                    .formatted(formatName(output, scope), table.name())));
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

  /**
   * A REPEATABLE READ transaction lacks the table of a view that was created after its snapshot.
   */
  private static String formatName(StreamOutput output, StatementScope scope) {
    return StreamCatalog.findRelationById(scope.transaction(), output.errorTableId()).isPresent()
        ? StreamCatalog.getOutputName(scope.transaction(), output).toString()
        : "a later view or sink";
  }
}
