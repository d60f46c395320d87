package io.crossdock.connectors.kafka;

import static io.crossdock.plan.SourceDefinition.hasCommonPartitioner;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Test;

class KeyPartitioningTest {
  private static final List<IntFunction<String>> FORMATS =
      List.of(
          "%d"::formatted,
          "\"%d\""::formatted,
          "{\"id\":%d}"::formatted,
          "{\"id\": %d}"::formatted,
          "{\"schema\":{\"fields\":[{\"type\":\"int32\"}]},\"payload\":{\"id\":%d}}"::formatted,
          id -> "\0\0\0\0\7" + (char) (2 * id));

  @Test
  void keysOfOneFormatHaveACommonPartitioner() {
    for (IntFunction<String> format : FORMATS) {
      long first = computeWithJavaPartitioner(format.apply(0), DataType.INTEGER, "0");
      for (int id = 1; id < 64; id++) {
        long other = computeWithJavaPartitioner(format.apply(id), DataType.INTEGER, "" + id);
        assertThat(hasCommonPartitioner(first, other)).as(format.apply(id)).isTrue();
      }
    }
    assertThat(
            hasCommonPartitioner(
                computeWithJavaPartitioner(
                    "{\"line\":\"id\",\"id\":\"id\"}", DataType.TEXT, "id", "id"),
                computeWithJavaPartitioner(
                    "{\"line\":\"{é}\",\"id\":\"a b\"}", DataType.TEXT, "a b", "{é}")))
        .isTrue();
  }

  @Test
  void recognizesThePartitionerOfLibrdkafka() {
    for (int id = 0; id < 64; id++) {
      String key = Integer.toString(id);
      int partitionId = (int) (Hashing.crc32().hashString(key, UTF_8).padToLong() % 7);
      assertThat(computePartitioning(key, partitionId, 7, DataType.BIGINT, key) & 2).isEqualTo(2);
    }
  }

  @Test
  void oneKeyNeverHasACommonPartitionerInTwoPartitions() {
    record Change(int partitionId, long partitioning) {}
    for (int id = 0; id < 64; id++) {
      List<Change> changes = new ArrayList<>();
      for (IntFunction<String> format : FORMATS) {
        for (int partitionCount = 1; partitionCount <= 4; partitionCount++) {
          for (int partitionId = 0; partitionId < 4; partitionId++) {
            changes.add(
                new Change(
                    partitionId,
                    computePartitioning(
                        format.apply(id), partitionId, partitionCount, DataType.INTEGER, "" + id)));
          }
        }
      }
      for (Change change : changes) {
        assertThat(changes)
            .noneMatch(other ->
                other.partitionId() != change.partitionId()
                    && hasCommonPartitioner(change.partitioning(), other.partitioning()));
      }
    }
  }

  @Test
  void keyThatThePrimaryKeyDoesNotDetermineIsUnknown() {
    for (String key :
        List.of("01", "11", "+1", "{\"id\":1,\"email\":\"a\"}", "\0\0\0\0\7\2\2", "\0")) {
      assertThat(computeWithJavaPartitioner(key, DataType.INTEGER, "1")).as(key).isZero();
    }
    assertThat(computeWithJavaPartitioner("1.0", DataType.NUMERIC, "1.0")).isZero();
  }

  private static long computeWithJavaPartitioner(String key, DataType type, String... values) {
    return computePartitioning(
        key, BuiltInPartitioner.partitionForKey(key.getBytes(UTF_8), 7), 7, type, values);
  }

  private static long computePartitioning(
      String key, int partitionId, int partitionCount, DataType type, String... values) {
    List<FlatVector> vectors = new ArrayList<>();
    for (String value : values) {
      byte[] text = value.getBytes(UTF_8);
      vectors.add(FlatVector.create(type));
      ValueText.appendParsed(text, 0, text.length, ZoneOffset.UTC, vectors.getLast());
    }
    List<String> names = List.of("id", "line").subList(0, values.length);
    return new KeyPartitioning(names, names, vectors)
        .computePartitioning(key.getBytes(UTF_8), 0, partitionId, partitionCount);
  }
}
