package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.table.PartitionTransforms;
import io.crossdock.plan.table.WriteTarget.Transform;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ScalarValue;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the transforms that workers apply with those of the Iceberg library. */
class PartitionTransformsTest {
  private static final int PARAMETER = 3;
  private static final List<Object> MICROS =
      List.of(0L, -1L, 1_773_532_800_000_000L, 1_773_532_799_999_999L, -31_536_000_000_001L);
  private static final List<Object> DECIMALS =
      List.of(new BigDecimal("14.20"), new BigDecimal("-0.05"), new BigDecimal("1.28"));
  private static final Map<Type, List<Object>> VALUES =
      Map.of(
          Types.IntegerType.get(), List.of(0, -1, 34, Integer.MAX_VALUE),
          Types.LongType.get(), List.of(0L, -4L, Long.MAX_VALUE),
          Types.DecimalType.of(9, 2), DECIMALS,
          Types.DecimalType.of(30, 2), DECIMALS,
          Types.DateType.get(), List.of(0, -1, -366, 20_527),
          Types.TimestampType.withoutZone(), MICROS,
          Types.TimestampType.withZone(), MICROS,
          Types.StringType.get(), List.of("", "iceberg", "é€😀xyz"),
          Types.BinaryType.get(), List.of(ByteBuffer.wrap(new byte[] {-128, -127, 2, 3})),
          Types.UUIDType.get(), List.of(UUID.fromString("f79c3e09-677c-4bbd-a479-3f349cb785e7")));

  @ParameterizedTest
  @EnumSource
  @SuppressWarnings("unchecked") // Each value has the Java class of its type.
  void agreesWithIceberg(Transform transform) {
    boolean hasParameter = transform == Transform.BUCKET || transform == Transform.TRUNCATE;
    var reference =
        (org.apache.iceberg.transforms.Transform<Object, ?>)
            Transforms.fromString(
                transform.name().toLowerCase(Locale.ROOT)
                    + (hasParameter ? "[" + PARAMETER + "]" : ""));
    VALUES.forEach((type, values) -> {
      DataType sqlType = IcebergTypes.toSqlType(type);
      for (Object value : reference.canTransform(type) ? values : List.of()) {
        FlatVector output =
            FlatVector.create(PartitionTransforms.getResultType(transform, sqlType));
        PartitionTransforms.applyTransform(
            transform,
            PARAMETER,
            ConstantVector.of(sqlType, IcebergTypes.toSqlValue(type, value), 1),
            1,
            output);
        assertThat(
                IcebergTypes.toIcebergValue(
                    reference.getResultType(type), ScalarValue.readRow(output, 0)))
            .as("%s of %s", type, value)
            .isEqualTo(reference.bind(type).apply(value));
      }
    });
  }
}
