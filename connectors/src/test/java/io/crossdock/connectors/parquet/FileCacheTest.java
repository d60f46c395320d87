package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.connectors.cache.Blob;
import io.crossdock.storage.DeletedFiles;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The cache of these tests has room for 59 chunks. */
class FileCacheTest {
  private static final long CHUNK_BYTES = 1 << 20;

  private record ChunkKey(Blob file, int index) implements FileCache.BlobKey {}

  private long nowNanos;
  private int transcodedCount;
  private final MemoryPool pool = new MemoryPool(100 * CHUNK_BYTES);
  private final FileCache cache =
      new FileCache(
          pool,
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  /** Returns the number of hits. */
  private int scanChunks(String location, int chunkCount) {
    int hitCount = 0;
    for (int index = 0; index < chunkCount; index++) {
      ChunkKey key = new ChunkKey(new Blob(location, 1, 0), index);
      if (cache.findValue(key, CachedColumn.class) != null) {
        hitCount++;
      } else if (cache.shouldAdmit(key, CHUNK_BYTES, 1)) {
        cache.putValue(key, new CachedColumn(List.of(), CHUNK_BYTES), CHUNK_BYTES);
        transcodedCount++;
      }
    }
    return hitCount;
  }

  private void repeatScan(String location, int chunkCount, int scanCount) {
    for (int scan = 0; scan < scanCount; scan++) {
      scanChunks(location, chunkCount);
    }
  }

  private void runOperator(int chunkCount) {
    try (MemoryReservation reservation = pool.createReservation(MemoryClass.BATCH)) {
      reservation.forceResize(chunkCount * CHUNK_BYTES);
    }
  }

  @Test
  void keepsReusedColumnsThroughALargeScanAndItsOperator() {
    repeatScan("recent", 20, 3);
    scanChunks("history", 1000);
    runOperator(75);
    assertThat(scanChunks("recent", 20)).isEqualTo(20);
  }

  @Test
  void keepsAFixedPartOfARepeatedLargeScan() {
    repeatScan("history", 1000, 50);
    assertThat(scanChunks("history", 1000)).isEqualTo(59);
    assertThat(transcodedCount).isEqualTo(59);
  }

  @Test
  void seldomReplacesEquallyPopularColumns() {
    Random random = new Random(1);
    for (int i = 0; i < 10_000; i++) {
      scanChunks("day-" + random.nextInt(300), 1);
    }
    assertThat(transcodedCount).isLessThan(2 * 59);
  }

  @Test
  void replacesColumnsThatAreNoLongerRequested() {
    repeatScan("yesterday", 59, 100);
    for (int i = 0; i < 6; i++) {
      nowNanos += Duration.ofMinutes(11).toNanos();
      repeatScan("today", 59, 3);
    }
    assertThat(scanChunks("today", 59)).isEqualTo(59);
  }

  @Test
  void refillsAtOnceAfterOneMemoryPeak() {
    repeatScan("recent", 50, 3);
    runOperator(100);
    assertThat(scanChunks("recent", 50)).isZero();
    assertThat(scanChunks("recent", 50)).isEqualTo(50);
  }

  @Test
  void limitsTranscodingBetweenFrequentMemoryPeaks() {
    for (int second = 0; second < 100; second++) {
      scanChunks("recent", 50);
      runOperator(100);
      nowNanos += Duration.ofSeconds(1).toNanos();
    }
    assertThat(transcodedCount).isLessThan(100 * 50 / 20);
  }

  @Test
  void evictsMetadataAfterOtherCaches() {
    MemoryReservation otherCache = pool.createReservation(MemoryClass.CACHE);
    pool.addEvictor(_ -> otherCache.forceResize(0));
    otherCache.forceResize(50 * CHUNK_BYTES);
    cache.putValue("footer", "value", CHUNK_BYTES);
    runOperator(90);
    assertThat(cache.findValue("footer", String.class)).isEqualTo("value");
  }

  @Test
  void evictsDeletedFiles() {
    scanChunks("deleted", 10);
    scanChunks("live", 10);
    cache.evictFiles(new DeletedFiles(Set.of("deleted"), false));
    assertThat(pool.getUsedBytes() / CHUNK_BYTES).isEqualTo(10);
    assertThat(scanChunks("live", 10)).isEqualTo(10);
  }

  @Test
  void evictsTheFilesOfADeletedDirectoryAndAllAfterAMissedDeletion() {
    scanChunks("table/data/file", 10);
    scanChunks("table-2/data/file", 5);
    cache.evictFiles(new DeletedFiles(Set.of("table", "table/data/file"), false));
    assertThat(pool.getUsedBytes() / CHUNK_BYTES).isEqualTo(5);
    cache.evictFiles(new DeletedFiles(Set.of(), true));
    assertThat(pool.getUsedBytes()).isZero();
  }
}
