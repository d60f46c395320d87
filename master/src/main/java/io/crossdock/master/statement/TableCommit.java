package io.crossdock.master.statement;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableStore;
import io.crossdock.master.catalog.Garbage;
import io.crossdock.master.catalog.Relation;
import io.crossdock.master.catalog.Relations;
import io.crossdock.master.metadata.MetadataSnapshot;
import io.crossdock.master.metadata.MetadataTransaction;
import io.crossdock.sql.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one edit to a table's current version. Prepares the metadata files again only if the
 * table has changed since the previous attempt.
 */
final class TableCommit {
  private record Prepared(
      String baseLocation, String location, List<String> addedFiles, List<Garbage> garbage) {}

  private final SqlTransaction owner;

  private final TableStore tableStore;
  private final TableEdit edit;
  private final List<String> filesOfLostAttempts = new ArrayList<>();
  private final Relations.Rewrite rewrite = new Relations.Rewrite(UUID.randomUUID().toString());
  private @Nullable Prepared prepared;

  TableCommit(SqlTransaction owner, TableStore tableStore, TableEdit edit) {
    this.owner = owner;
    this.tableStore = tableStore;
    this.edit = edit;
  }

  /** Stages {@code edit} of the table {@code name}, which no stream may maintain. */
  static void stageEdit(
      QualifiedName name, TableEdit edit, StatementScope scope, SqlTransaction transaction) {
    TableCommit commit =
        new TableCommit(transaction, scope.services().context().tableStore(), edit);
    transaction.stageChange(
        view -> commit.applyTo(view, scope.withTransaction(view).getWritableTable(name)));
  }

  /** Swaps the metadata location of {@code table}, which {@code transaction} has read. */
  void applyTo(MetadataTransaction transaction, Relation table) {
    String baseLocation = requireNonNull(table.metadataLocation());
    if (prepared == null || !prepared.baseLocation().equals(baseLocation)) {
      if (prepared != null) {
        filesOfLostAttempts.addAll(prepared.addedFiles());
        filesOfLostAttempts.addAll(Garbage.listStoredLocations(prepared.garbage()));
      }
      TableStore.PreparedVersion version =
          tableStore.prepareEdit(
              baseLocation, edit, hasCommittedContent(transaction.getSnapshot(), table));
      owner.addPreparedFiles(version.writtenFiles());
      List<String> files =
          Stream.concat(version.unreferencedFiles().stream(), filesOfLostAttempts.stream())
              .toList();
      prepared =
          new Prepared(
              baseLocation,
              version.metadataLocation(),
              version.writtenFiles(),
              files.isEmpty()
                  ? List.of()
                  : owner.prepareGarbage(new Garbage(files, List.of(), List.of()), table));
    }
    if (edit instanceof TableEdit.RollBack
        || (edit instanceof TableEdit.WriteFiles write && write.change().replacesAllFiles())) {
      transaction.put(Relations.LAST_REWRITES, table.id(), rewrite);
    }
    Relations.putRelation(transaction, table.withMetadataLocation(prepared.location()));
    prepared.garbage().forEach(garbage -> garbage.addTo(transaction));
  }

  /** Returns false if the transaction has created the table or changed its rows or columns. */
  private boolean hasCommittedContent(MetadataSnapshot snapshot, Relation table) {
    Predicate<Relation> isSameTable = relation -> relation.id().equals(table.id());
    return Relations.findRelation(snapshot, table.schemaName(), table.name())
        .filter(isSameTable)
        .or(() ->
            snapshot.list(Relations.KEYSPACE).values().stream().filter(isSameTable).findFirst())
        .map(Relation::metadataLocation)
        .filter(committed -> tableStore.hasSameContent(committed, table.metadataLocation()))
        .isPresent();
  }
}
