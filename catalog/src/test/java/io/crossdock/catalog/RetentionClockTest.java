package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionClockTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "4, 2"})
  void expiresNoSnapshotWhileTheWallClockIsAhead(
      int stepDays, int expectedVersionCount, @TempDir Path directory) {
    TableStore store =
        new TableStore(
            BlobStores.create(null),
            _ -> {},
            InstantSource.offset(InstantSource.system(), Duration.ofDays(-stepDays)),
            _ -> Duration.ZERO);
    String location =
        store.createTable(
            directory.toString(),
            List.of(TableColumn.of("id", DataType.BIGINT)),
            Map.of("snapshot_retention", "0 seconds"));

    for (String name : List.of("first", "second")) {
      WrittenFile file =
          new WrittenFile(directory + "/data/" + name, 1, 1, List.of(), List.of(), List.of());
      TableChange overwrite = new TableChange(List.of(file), List.of(), List.of(), true);
      location =
          store.prepareEdit(location, new TableEdit.WriteFiles(overwrite), true).metadataLocation();
    }

    assertThat(store.loadTable(location).getHistory().listVersions()).hasSize(expectedVersionCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {-4, 4})
  void datesVersionsByTheCorrectedClock(int offsetDays, @TempDir Path directory) {
    Duration offset = Duration.ofDays(offsetDays);
    InstantSource clock = InstantSource.offset(InstantSource.system(), offset);
    TableStore store = new TableStore(BlobStores.create(null), _ -> {}, clock, _ -> offset);
    Instant start = clock.instant().minusMillis(1);
    String location =
        store.createTable(
            directory.toString(),
            List.of(TableColumn.of("id", DataType.BIGINT)),
            Map.of("snapshot_retention", "1 hour"));
    for (int i = 0; i < 4; i++) {
      WrittenFile file =
          new WrittenFile(directory + "/data/" + i, 1, 1, List.of(), List.of(), List.of());
      TableChange append = new TableChange(List.of(file), List.of(), List.of(), false);
      location =
          (i % 2 == 0
                  ? store.prepareCommitAndExpire(location, append, 1)
                  : store.prepareEdit(location, new TableEdit.WriteFiles(append), true))
              .metadataLocation();
    }
    IcebergTable table = store.loadTable(location);
    Instant end = clock.instant();
    assertThat(table.getHistory().listVersions())
        .hasSize(3)
        .allSatisfy(point -> assertThat(point.validFrom()).isBetween(start, end));
    assertThat(
            Stream.concat(
                table.getMetadata().snapshots().stream().map(Snapshot::timestampMillis),
                table.getMetadata().snapshotLog().stream().map(HistoryEntry::timestampMillis)))
        .hasSize(8)
        .allSatisfy(millis -> assertThat(Instant.ofEpochMilli(millis)).isBetween(start, end));
  }
}
