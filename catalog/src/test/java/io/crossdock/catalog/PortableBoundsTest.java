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
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.ManifestEvaluator;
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

  /** Spark orders NaN above all numbers, and selects files with Iceberg's evaluator. */
  @Test
  void fileWithNanCanMatchAnyLowerLimit() {
    Schema schema =
        IcebergTypes.createSchema(
            List.of(TableColumn.of("ratio", DataType.DOUBLE)), new HashMap<>());
    for (int nanCount = 0; nanCount <= 2; nanCount++) {
      ScalarValue bound = nanCount == 2 ? ScalarValue.ofNull() : new ScalarValue.DoubleValue(1);
      WrittenFile.ColumnMetrics column =
          new WrittenFile.ColumnMetrics(1, 1, 0, nanCount, bound, bound, new byte[0]);
      DataFile file =
          DataFiles.builder(PartitionSpec.unpartitioned())
              .withPath("a.parquet")
              .withFileSizeInBytes(1)
              .withMetrics(
                  new FileMetrics(schema)
                      .convertMetrics(
                          new WrittenFile(
                              "a.parquet", 1, 2, List.of(), List.of(), List.of(column))))
              .build();
      assertThat(
              new InclusiveMetricsEvaluator(schema, Expressions.greaterThan("ratio", 100.0))
                  .eval(file))
          .as("%d of 2 values are NaN", nanCount)
          .isEqualTo(nanCount > 0);
    }
  }

  private String registerTable(PartitionSpec spec) throws IOException {
    TableMetadata metadata =
        TableMetadata.newTableMetadata(spec.schema(), spec, directory.toString(), Map.of());
    return store.registerTable(
        directory.toString(),
        Files.writeString(
                directory.resolve("v1.metadata.json"), TableMetadataParser.toJson(metadata))
            .toString());
  }

  @Test
  void manifestWithANanPartitionCanMatchAnyLowerLimit() throws IOException {
    Schema schema =
        IcebergTypes.createSchema(
            List.of(TableColumn.of("ratio", DataType.DOUBLE)), new HashMap<>());
    PartitionSpec spec = PartitionSpec.builderFor(schema).identity("ratio").build();
    String location = registerTable(spec);
    for (double ratio : new double[] {1, Double.NaN}) {
      List<ScalarValue> partition = List.of(new ScalarValue.DoubleValue(ratio));
      WrittenFile file =
          new WrittenFile(directory + "/data/" + ratio, 1, 1, partition, List.of(), List.of());
      location =
          store
              .prepareCommitAndExpire(location, TableChange.ofAppend(List.of(file)), 1)
              .metadataLocation();
    }
    ManifestEvaluator evaluator =
        ManifestEvaluator.forRowFilter(Expressions.greaterThan("ratio", 100.0), spec, true);
    assertThat(new TableStore(BlobStores.create(null)).loadTable(location).getDataManifests())
        .extracting(manifest -> evaluator.eval(manifest.getFile()))
        .containsExactlyInAnyOrder(true, false);
  }

  @Test
  void omitsUuidRangeThatDependsOnTheOrder() throws IOException {
    // Only registered tables and those of earlier releases have such a partition field.
    Schema schema =
        IcebergTypes.createSchema(
            List.of(TableColumn.of("hub", DataType.INTEGER), TableColumn.of("id", DataType.UUID)),
            new HashMap<>());
    String location =
        registerTable(PartitionSpec.builderFor(schema).identity("hub").identity("id").build());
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
