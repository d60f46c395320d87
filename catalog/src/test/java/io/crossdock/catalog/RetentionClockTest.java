package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionClockTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "4, 2"})
  void expiresNoSnapshotWhileTheWallClockIsAhead(
      int stepDays, int expectedVersionCount, @TempDir Path directory) {
    TableStore store =
        new TableStore(
            BlobStores.create(null),
            _ -> {},
            InstantSource.offset(InstantSource.system(), Duration.ofDays(-stepDays)));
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
}
