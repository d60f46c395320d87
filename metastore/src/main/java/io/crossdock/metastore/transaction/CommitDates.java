package io.crossdock.metastore.transaction;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.metastore.catalog.ReplacedTables.CommittedVersion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Gives the table versions of one transaction the time of its commit, instead of the times of its
 * statements. That takes one more metadata file for each table and attempt. Not thread-safe.
 */
final class CommitDates {
  private final SqlTransaction owner;
  private final TableStore tableStore;
  private final List<String> supersededFiles = new ArrayList<>();
  private List<String> attemptFiles = List.of();

  CommitDates(SqlTransaction owner, TableStore tableStore) {
    this.owner = owner;
    this.tableStore = tableStore;
  }

  /** Adds the dated versions to {@code attempt}, and returns it. */
  MetadataTransaction applyTo(MetadataTransaction attempt) {
    supersededFiles.addAll(attemptFiles);
    Instant time = tableStore.getCommitTime();
    attemptFiles =
        owner.prepareFilesOf(
            owner.getPreparingChangeIndex(),
            () ->
                attempt.listWrittenKeys(Relations.KEYSPACE).stream()
                    .flatMap(key -> attempt.get(Relations.KEYSPACE, key).stream())
                    .filter(table -> table.kind() == Relation.Kind.TABLE)
                    .forEach(table -> dateVersion(attempt, table, time)));
    return attempt;
  }

  private void dateVersion(MetadataTransaction attempt, Relation table, Instant time) {
    String location = requireNonNull(table.metadataLocation());
    Optional<String> committedLocation =
        ReplacedTables.findCommittedVersion(attempt.getSnapshot(), table)
            .filter(committed -> committed.replacedAt() == null)
            .map(CommittedVersion::location);
    if (tableStore.hasSameContent(committedLocation.orElse(null), location)) {
      return;
    }
    if (tableStore.loadTable(location).getHistory().hasEditedVersion()) {
      new TableCommit(
              owner, tableStore, new TableEdit.SetCommitTime(time, committedLocation.orElse(null)))
          .applyTo(attempt, table);
    } else if (committedLocation.isEmpty()) {
      ReplacedTables.setReplacementTime(attempt, table, time);
    }
  }

  /** Returns the metadata files of all attempts but the last. */
  List<String> listSupersededFiles() {
    return List.copyOf(supersededFiles);
  }
}
