package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortableBoundsTest {
  @TempDir Path directory;
  private final TableStore store = new TableStore(BlobStores.create(null));
  private int fileCount;

  private WrittenFile createFile(long uuidHighBits) {
    List<ScalarValue> partition =
        List.of(new ScalarValue.LongValue(1), new ScalarValue.Int128Value(uuidHighBits, 0));
    return new WrittenFile(
        directory + "/data/" + fileCount++, 1, 1, partition, List.of(), List.of());
  }

  @Test
  void omitsUuidRangeThatDependsOnTheOrder() throws IOException {
    // Only registered tables and those of earlier releases have such a partition field.
    Schema schema =
        IcebergTypes.createSchema(
            List.of(TableColumn.of("hub", DataType.INTEGER), TableColumn.of("id", DataType.UUID)),
            new HashMap<>());
    TableMetadata metadata =
        TableMetadata.newTableMetadata(
            schema,
            PartitionSpec.builderFor(schema).identity("hub").identity("id").build(),
            directory.toString(),
            Map.of());
    String location =
        store.registerTable(
            directory.toString(),
            Files.writeString(
                    directory.resolve("v1.metadata.json"), TableMetadataParser.toJson(metadata))
                .toString());
    for (List<WrittenFile> files :
        List.of(List.of(createFile(1), createFile(-1)), List.of(createFile(-1)))) {
      location =
          store.prepareCommitAndExpire(location, TableChange.ofAppend(files), 1).metadataLocation();
    }
    IcebergTable table = new TableStore(BlobStores.create(null)).loadTable(location);
    assertThat(table.getDataManifests().getFirst().getFile().partitions()).isNull();
    assertThat(table.getDataManifests().getLast().getFile().partitions()).hasSize(2);
    assertThat(table.listDataFiles()).hasSize(3);
  }
}
