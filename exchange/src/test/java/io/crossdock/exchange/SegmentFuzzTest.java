package io.crossdock.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.storage.IoClass;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Seeded damage to stored segments. A read returns the written rows or reports a loss, and nothing
 * else.
 */
@Timeout(120)
class SegmentFuzzTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.TEXT);
  private static final int PARTITION_COUNT = 3;

  @TempDir Path directory;

  private static SegmentRef writeSegment(TestNode node, Random random) {
    SegmentWriter writer =
        node.store.createWriter(
            new SegmentId("job", "segment"),
            TYPES,
            PARTITION_COUNT,
            SegmentOptions.forShuffle(IoClass.QUERY, Replication.NONE, Integer.MAX_VALUE));
    for (int block = random.nextInt(6); block > 0; block--) {
      RowBuffer rows = new RowBuffer(TYPES);
      for (int row = random.nextInt(60); row > 0; row--) {
        rows.appendValues(
            List.of(
                random.nextInt(9) == 0
                    ? ScalarValue.ofNull()
                    : new ScalarValue.LongValue(random.nextInt()),
                ScalarValue.ofText("v" + random.nextInt(20))));
      }
      writer.appendBatch(random.nextInt(PARTITION_COUNT), rows.getBatch());
    }
    return writer.seal().ref();
  }

  private static List<ScalarValue> readValues(TestNode node, SegmentRef segment) {
    List<ScalarValue> values = new ArrayList<>();
    try (SegmentReader reader =
        node.store
            .getClient()
            .openReader(List.of(segment), TYPES, ReadOptions.forAllInOrder(IoClass.QUERY))) {
      while (!reader.isFinished()) {
        Optional.ofNullable(reader.getBlockingFuture()).ifPresent(CompletableFuture::join);
        RowBatch batch = reader.pollBatch();
        if (batch != null) {
          batch
              .columns()
              .forEach(column ->
                  IntStream.range(0, batch.rowCount())
                      .forEach(row -> values.add(ScalarValue.readRow(column, row))));
        }
      }
    }
    return values;
  }

  private static byte[] damageBytes(byte[] original, Random random) {
    byte[] bytes = original.clone();
    int start = random.nextInt(bytes.length);
    int end = Math.min(bytes.length, start + 1 + random.nextInt(40));
    switch (random.nextInt(5)) {
      case 0 -> bytes[start] ^= (byte) (1 << random.nextInt(8));
      case 1 -> Arrays.fill(bytes, start, end, (byte) (random.nextBoolean() ? 0 : -1));
      case 2 -> System.arraycopy(original, 0, bytes, start, end - start);
      case 3 -> bytes = Arrays.copyOf(bytes, start);
      default -> bytes = Arrays.copyOfRange(bytes, start, bytes.length);
    }
    return bytes;
  }

  @Test
  void damageNeverChangesTheRows() throws IOException {
    Path blob = directory.resolve("blob");
    int lossCount = 0;
    try (TestNode node = new TestNode(directory.resolve("node"), 1L << 30)) {
      for (int seed = 0; seed < 3_000; seed++) {
        Random random = new Random(seed);
        SegmentRef segment = writeSegment(node, random);
        List<ScalarValue> expected = readValues(node, segment);
        byte[] bytes = damageBytes(segment.inlineBytes(), random);
        Files.write(blob, bytes);
        try {
          SegmentRef damaged =
              seed % 2 == 0
                  ? new SegmentRef(segment.id(), List.of(), null, bytes)
                  : new SegmentRef(segment.id(), List.of(), blob.toString(), null);
          assertThat(readValues(node, damaged)).as("seed %d", seed).isEqualTo(expected);
        } catch (SegmentLostException e) {
          lossCount++;
        } catch (RuntimeException e) {
          throw new AssertionError("seed " + seed, e);
        }
      }
    }
    assertThat(lossCount).isGreaterThan(2_000);
  }
}
