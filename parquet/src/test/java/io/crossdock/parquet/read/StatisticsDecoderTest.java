package io.crossdock.parquet.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;

class StatisticsDecoderTest {
  private static final LeafColumn UUID_LEAF =
      new LeafColumn(
          0,
          Type.FIXED_LEN_BYTE_ARRAY,
          16,
          DataType.UUID,
          LeafColumn.Representation.STANDARD,
          0,
          0,
          null);

  @Test
  void uuidBoundsHoldWhicheverOrderTheWriterUsed() {
    List<Comparator<UUID>> writerOrders =
        List.of(
            Comparator.naturalOrder(),
            Comparator.comparing(StatisticsDecoderTest::encodeUuid, Arrays::compare),
            Comparator.comparing(StatisticsDecoderTest::encodeUuid, Arrays::compareUnsigned));
    Random random = new Random(1);
    for (int trial = 0; trial < 5_000; trial++) {
      List<UUID> values =
          Stream.generate(() -> new UUID(drawHalf(random), drawHalf(random))).limit(3).toList();
      for (Comparator<UUID> order : writerOrders) {
        ColumnBounds bounds =
            decodeBounds(Collections.min(values, order), Collections.max(values, order));
        assertThat(values).as("bounds %s", bounds).allMatch(value -> mayContain(bounds, value));
      }
    }
  }

  @Test
  void uuidBoundsStillPrune() {
    ColumnBounds bounds = decodeBounds(new UUID(0x1110, 5), new UUID(0x1120, 5));
    assertThat(mayContain(bounds, new UUID(0x110F, -1))).isFalse();
    assertThat(mayContain(bounds, new UUID(0x1121, 0))).isFalse();
  }

  /** Only the sign bits of three bytes and the last bit vary, so prefixes are often equal. */
  private static long drawHalf(Random random) {
    return random.nextBoolean() ? 0 : random.nextLong() & 0x8080_0000_0000_0081L;
  }

  private static ColumnBounds decodeBounds(UUID min, UUID max) {
    Statistics statistics =
        new Statistics().setMin_value(encodeUuid(min)).setMax_value(encodeUuid(max));
    return new StatisticsDecoder(UUID_LEAF, DataType.UUID, true)
        .decodeChunkBounds(new ColumnMetaData().setNum_values(3).setStatistics(statistics));
  }

  private static boolean mayContain(ColumnBounds bounds, UUID uuid) {
    ScalarValue value =
        new ScalarValue.Int128Value(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
    return bounds.min().isNull()
        || (ValueOrder.compareValues(DataType.UUID, bounds.min(), value) <= 0
            && ValueOrder.compareValues(DataType.UUID, value, bounds.max()) <= 0);
  }

  private static byte[] encodeUuid(UUID uuid) {
    return ByteBuffer.allocate(16)
        .putLong(uuid.getMostSignificantBits())
        .putLong(uuid.getLeastSignificantBits())
        .array();
  }
}
