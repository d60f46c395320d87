package io.crossdock.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.catalog.DataFileInfo;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
}
