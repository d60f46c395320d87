package io.crossdock.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.storage.IoClass;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentDiskTest {
  @Test
  void oneQueryLeavesSpaceForOthers(@TempDir Path directory) throws IOException {
    SegmentDisk disk = new SegmentDisk(directory, 1000);
    disk.reserveSpace("large", 470, IoClass.QUERY);
    assertThatThrownBy(() -> disk.reserveSpace("large", 10, IoClass.QUERY))
        .isInstanceOfSatisfying(
            QueryException.class, e -> assertThat(e.getSqlState()).isEqualTo(SqlState.DISK_FULL));
    disk.reserveSpace("small", 200, IoClass.QUERY);
    assertThat(disk.getUsedBytes()).isEqualTo(670);

    disk.releaseSpace("large", 470, IoClass.QUERY);
    disk.reserveSpace("large", 300, IoClass.QUERY);
    assertThat(disk.getUsedBytes()).isEqualTo(500);
  }

  @Test
  void onlyASmallerJobWaitsForSpace(@TempDir Path directory) throws IOException {
    SegmentDisk disk = new SegmentDisk(directory, 1000);
    disk.reserveSpace("large", 800, IoClass.BATCH);
    assertThatThrownBy(() -> disk.reserveSpace("write", 100, IoClass.BATCH))
        .isInstanceOf(DiskContentionException.class);
    assertThatThrownBy(() -> disk.reserveSpace("query", 100, IoClass.QUERY))
        .isInstanceOf(DiskContentionException.class);
    assertThatThrownBy(() -> disk.reserveSpace("large", 100, IoClass.BATCH))
        .isExactlyInstanceOf(QueryException.class);
  }
}
