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
import java.util.ArrayList;
import java.util.List;

/** Names what keeps the rows that an erasure cannot remove by itself, and the step that does. */
final class ErasureHolders {
  private ErasureHolders() {}

  /**
   * Describes each holder, and adds a notice for each reader that the erasure resets. Must precede
   * the erasure. Blocks.
   */
  static List<String> listHolders(QualifiedName name, StatementScope scope) {
    Relation table =
        Relations.getRelation(scope.transaction(), scope.resolveSchema(name), name.name());
    if (table.metadataLocation() == null) {
      return List.of();
    }
    List<String> holders = new ArrayList<>();
    for (StreamOutput reader : StoppedReaders.listReaders(scope.transaction(), table)) {
      if (StoppedReaders.canReset(scope.transaction(), reader, table)) {
        scope.addNotice(
            "%s reads \"%s\" and is stopped; it keeps its own rows until RESUME JOB, which computes them again"
                .formatted(formatName(reader, scope), table.name()));
      } else {
        holders.add(
            "%s is stopped and keeps a version of \"%s\" until its owner or a superuser resumes or drops it"
                .formatted(formatName(reader, scope), table.name()));
      }
    }
    StreamCatalog.findView(scope.transaction(), table.id()).stream()
        .flatMap(view -> StreamCatalog.listWithAncestors(scope.transaction(), view).stream())
        .filter(output -> !output.isRunning())
        .forEach(output ->
            holders.add(
                "%s is stopped, so \"%s\" keeps its rows until RESUME JOB"
                    .formatted(formatName(output, scope), table.name())));
    scope.transaction().list(StreamCatalog.OUTPUTS).values().stream()
        .filter(sink ->
            sink.sinkName() != null
                && sink.errorTableId().equals(table.id())
                && !sink.isRunning()
                && !sink.spec().plan().readsOnlyEvents())
        .forEach(sink ->
            holders.add(
                "%s is stopped, and keeps its state until RESUME JOB".formatted(sink.sinkName())));
    MasterContext context = scope.services().context();
    RetainedVersions.findRefusal(
            context.log().getLocalSnapshot(),
            context.blobStore(),
            requireNonNull(table.directory()))
        .ifPresent(cause ->
            holders.add(
                "the bucket keeps deleted files until it permits s3:DeleteObject, s3:ListBucketVersions and s3:DeleteObjectVersion, and any Object Lock has ended: "
                    + cause));
    return holders;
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
