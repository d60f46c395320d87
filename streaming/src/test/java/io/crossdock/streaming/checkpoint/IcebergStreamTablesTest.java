package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.catalog.DataFileInfo;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IcebergStreamTablesTest {
  private static Stream<DataFileInfo> createFiles(int count, long sizeBytes, long partition) {
    return IntStream.range(0, count)
        .mapToObj(i ->
            new DataFileInfo(
                "file-%d-%d-%d".formatted(sizeBytes, partition, i),
                sizeBytes,
                1,
                List.of(new ScalarValue.LongValue(partition)),
                null,
                null,
                null));
  }

  @Test
  void groupsFilesOfOnePartitionAndSizeTier() {
    List<DataFileInfo> files =
        Stream.of(
                createFiles(9, 1000, 1),
                createFiles(7, 1000, 2),
                createFiles(2, 1 << 20, 1),
                createFiles(20, 64 << 20, 1))
            .flatMap(stream -> stream)
            .toList();
    assertThat(IcebergStreamTables.groupSmallFiles(files))
        .containsExactly(createFiles(9, 1000, 1).map(DataFileInfo::toSplit).toList());
  }

  @Test
  void boundsSizeOfGroup() {
    assertThat(IcebergStreamTables.groupSmallFiles(createFiles(11, 30 << 20, 1).toList()))
        .extracting(List::size)
        .containsExactly(5, 5);
  }

  @Test
  void refusesAFileThatTheMasterDoesNotSee(@TempDir Path directory) {
    TableStore store = new TableStore(BlobStores.create(null));
    String location =
        store.createTable(
            directory.toString(), List.of(TableColumn.of("id", DataType.BIGINT)), Map.of());
    FileChanges changes =
        FileChanges.ofAppend(
            List.of(new WrittenFile(directory + "/data/a", 1, 1, List.of(), List.of(), List.of())));
    IcebergStreamTables tables =
        new IcebergStreamTables(
            store,
            new SnapshotPins(new InMemoryMetadataLog()),
            new IcebergStreamTables.Warehouse(null, "unused-marker", "unused-packs", null));
    assertThatThrownBy(() -> tables.prepareCommit(location, changes, false))
        .hasMessageContaining("mounted the warehouse");
  }
}
