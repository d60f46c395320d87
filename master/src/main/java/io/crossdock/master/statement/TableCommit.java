package io.crossdock.master.statement;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableStore;
import io.crossdock.master.catalog.Garbage;
import io.crossdock.master.catalog.Relation;
import io.crossdock.master.catalog.Relations;
import io.crossdock.master.metadata.MetadataTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one change to a table's current snapshot, and expires the older snapshots. Prepares the
 * metadata files again only if the table has changed since the previous attempt.
 */
final class TableCommit {
  private record Prepared(
      String baseLocation, String location, List<String> addedFiles, List<Garbage> garbage) {}

  private final SqlTransaction owner;

  private final Function<String, TableStore.PreparedVersion> preparation;
  private final List<String> filesOfLostAttempts = new ArrayList<>();
  private @Nullable Prepared prepared;

  TableCommit(SqlTransaction owner, TableStore tableStore, TableChange change) {
    this(owner, baseLocation -> tableStore.prepareCommitAndExpire(baseLocation, change));
  }

  /** {@code preparation} writes the version that follows a base location. */
  TableCommit(SqlTransaction owner, Function<String, TableStore.PreparedVersion> preparation) {
    this.owner = owner;

    this.preparation = preparation;
  }

  /** Swaps the metadata location of {@code table}, which {@code transaction} has read. */
  void applyTo(MetadataTransaction transaction, Relation table) {
    String baseLocation = requireNonNull(table.metadataLocation());
    if (prepared == null || !prepared.baseLocation().equals(baseLocation)) {
      if (prepared != null) {
        filesOfLostAttempts.addAll(prepared.addedFiles());
        filesOfLostAttempts.addAll(Garbage.listStoredLocations(prepared.garbage()));
      }
      TableStore.PreparedVersion version = preparation.apply(baseLocation);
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
    Relations.putRelation(transaction, table.withMetadataLocation(prepared.location()));
    prepared.garbage().forEach(garbage -> garbage.addTo(transaction));
  }
}
