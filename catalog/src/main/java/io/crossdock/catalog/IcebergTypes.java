package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/**
 * Converts types and values between SQL and Iceberg. Iceberg has no SMALLINT, JSON or INTERVAL, so
 * these are stored as int, string and fixed[16], and a table property records the SQL type.
 */
final class IcebergTypes {
  private static final String TYPE_PROPERTY_PREFIX = "crossdock.field-type.";
  private static final String MODIFIER_PROPERTY_PREFIX = "crossdock.type-modifier.";
  private static final int INT128_BYTES = 16;

  /**
   * The SQL types by the value of their property. The first release wrote JSON for json and jsonb.
   */
  private static final Map<String, DataType> RECORDED_TYPES =
      Map.of(
          "SMALLINT",
          DataType.SMALLINT,
          "NUMERIC",
          DataType.NUMERIC,
          "INTERVAL",
          DataType.INTERVAL,
          "JSON",
          DataType.JSONB,
          "JSON_TEXT",
          DataType.JSON,
          "CHAR",
          DataType.CHAR,
          "BPCHAR",
          DataType.BPCHAR,
          "NAME",
          DataType.NAME,
          "VARCHAR",
          DataType.VARCHAR);

  private IcebergTypes() {}

  /**
   * Returns a schema with new field ids, and adds the properties that it needs to {@code
   * properties}.
   */
  static Schema createSchema(List<TableColumn> columns, Map<String, String> properties) {
    if (columns.isEmpty()) {
      throw QueryException.createUnsupported("tables without columns");
    }
    Schema schema;
    try {
      schema =
          TypeUtil.assignIncreasingFreshIds(new Schema(toFields(columns, new AtomicInteger())));
    } catch (ValidationException failure) {
      // Iceberg names a nested field by its path, such as "a.x" or "a.element".
      throw new QueryException(
          SqlState.DUPLICATE_COLUMN,
          "a column has the name of a field within another column (%s)"
              .formatted(failure.getMessage()));
    }
    recordSqlTypes(columns, schema.columns(), properties);
    return schema;
  }

  /** Records the SQL type of {@code column} for the column of that name in {@code staged}. */
  static void recordSqlType(StagedTable staged, TableColumn column) {
    NestedField field = staged.current().schema().asStruct().field(column.name());
    staged.removeProperties(
        Set.of(TYPE_PROPERTY_PREFIX + field.fieldId(), MODIFIER_PROPERTY_PREFIX + field.fieldId())
            ::contains);
    Map<String, String> properties = new HashMap<>();
    recordSqlTypes(List.of(column), List.of(field), properties);
    staged.setProperties(properties);
  }

  /**
   * Returns those of {@code properties} that change how a stored value is decoded. The other type
   * properties are constraints.
   */
  static Map<String, String> selectEncodingProperties(Map<String, String> properties) {
    return Maps.filterEntries(
        properties,
        entry ->
            entry.getKey().startsWith(TYPE_PROPERTY_PREFIX)
                ? Set.of("NUMERIC", "INTERVAL").contains(entry.getValue())
                : entry.getKey().startsWith(MODIFIER_PROPERTY_PREFIX)
                    && TypeModifier.parseText(entry.getValue()).hasInferredScale());
  }

  private static List<NestedField> toFields(List<TableColumn> columns, AtomicInteger lastId) {
    Set<String> names = new HashSet<>();
    List<NestedField> fields = new ArrayList<>();
    for (TableColumn column : columns) {
      if (!names.add(column.name())) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN,
            "column \"%s\" specified more than once".formatted(column.name()));
      }
      Type type = toIcebergType(column, lastId);
      int id = lastId.incrementAndGet();
      fields.add(
          column.nullable()
              ? NestedField.optional(id, column.name(), type)
              : NestedField.required(id, column.name(), type));
    }
    return fields;
  }

  static Type toIcebergType(TableColumn column) {
    return toIcebergType(column, new AtomicInteger());
  }

  private static Type toIcebergType(TableColumn column, AtomicInteger lastId) {
    List<TableColumn> children = column.children();
    return switch (column.type().kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case REAL -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case NUMERIC -> {
        DataType stored = StoredNumerics.getStoredType(column.type());
        yield Types.DecimalType.of(stored.precision(), stored.scale());
      }
      case TEXT, JSON, JSONB -> Types.StringType.get();
      case BYTEA -> Types.BinaryType.get();
      case UUID -> Types.UUIDType.get();
      case DATE -> Types.DateType.get();
      case TIME -> Types.TimeType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case TIMESTAMPTZ -> Types.TimestampType.withZone();
      case INTERVAL -> Types.FixedType.ofLength(INT128_BYTES);
      case ARRAY ->
          Types.ListType.ofOptional(
              lastId.incrementAndGet(), toIcebergType(children.getFirst(), lastId));
      case MAP ->
          Types.MapType.ofOptional(
              lastId.incrementAndGet(),
              lastId.incrementAndGet(),
              toIcebergType(children.getFirst(), lastId),
              toIcebergType(children.getLast(), lastId));
      case ROW -> {
        if (children.isEmpty()) {
          throw QueryException.createUnsupported("table columns of a row type without fields");
        }
        yield Types.StructType.of(toFields(children, lastId));
      }
      case UNKNOWN ->
          throw new QueryException(
              SqlState.INVALID_TABLE_DEFINITION,
              "column \"%s\" has type unknown; add a cast".formatted(column.name()));
    };
  }

  private static void recordSqlTypes(
      List<TableColumn> columns, List<NestedField> fields, Map<String, String> properties) {
    for (int i = 0; i < columns.size(); i++) {
      DataType type = columns.get(i).type();
      NestedField field = fields.get(i);
      TypeModifier modifier = columns.get(i).modifier();
      if (modifier != null) {
        properties.put(MODIFIER_PROPERTY_PREFIX + field.fieldId(), modifier.toString());
      }
      if (field.type().isNestedType()) {
        recordSqlTypes(columns.get(i).children(), field.type().asNestedType().fields(), properties);
      }
      RECORDED_TYPES.forEach((name, recorded) -> {
        if (recorded.equals(type) && recorded.textVariant() == type.textVariant()) {
          properties.put(TYPE_PROPERTY_PREFIX + field.fieldId(), name);
        }
      });
    }
  }

  static List<TableColumn> toColumns(List<NestedField> fields, Map<String, String> properties) {
    return fields.stream().map(field -> toColumn(field, properties)).toList();
  }

  private static TableColumn toColumn(NestedField field, Map<String, String> properties) {
    if (field.type().isNestedType()
        && (field.initialDefault() != null
            || field.type().asNestedType().fields().stream()
                .anyMatch(child -> child.initialDefault() != null))) {
      throw QueryException.createUnsupported(
          "initial defaults in the nested Iceberg column \"%s\"".formatted(field.name()));
    }
    List<TableColumn> children =
        field.type().isNestedType()
            ? toColumns(field.type().asNestedType().fields(), properties)
            : List.of();
    String recordedKind = properties.get(TYPE_PROPERTY_PREFIX + field.fieldId());
    DataType type =
        switch (field.type().typeId()) {
          case LIST -> DataType.ofArray(children.getFirst().type());
          case MAP -> DataType.ofMap(children.getFirst().type(), children.getLast().type());
          case STRUCT ->
              DataType.ofRow(
                  children.stream()
                      .map(child -> new DataType.Field(child.name(), child.type()))
                      .toList());
          default ->
              recordedKind == null
                  ? toSqlType(field.type())
                  : requireNonNull(RECORDED_TYPES.get(recordedKind));
        };
    String modifierText = properties.get(MODIFIER_PROPERTY_PREFIX + field.fieldId());
    TypeModifier modifier = modifierText == null ? null : TypeModifier.parseText(modifierText);
    return new TableColumn(
        field.fieldId(),
        field.name(),
        modifier != null && modifier.isCharLength() && !type.isNested()
            ? DataType.ofChar(modifier.value())
            : type,
        field.isOptional(),
        children,
        modifier);
  }

  /** Returns {@code columns} with the lengths that a writer needs for the type {@code fixed}. */
  static List<TableColumn> addFixedLengths(List<TableColumn> columns, Schema schema) {
    return columns.stream()
        .map(column ->
            new TableColumn(
                column.fieldId(),
                column.name(),
                column.type(),
                column.nullable(),
                addFixedLengths(column.children(), schema),
                column.type().equals(DataType.BYTEA)
                        && schema.findType(column.fieldId()) instanceof Types.FixedType fixed
                    ? TypeModifier.ofFixedLength(fixed.length())
                    : column.modifier()))
        .toList();
  }

  static DataType toSqlType(Type primitiveType) {
    return switch (primitiveType.typeId()) {
      case BOOLEAN -> DataType.BOOLEAN;
      case INTEGER -> DataType.INTEGER;
      case LONG -> DataType.BIGINT;
      case FLOAT -> DataType.REAL;
      case DOUBLE -> DataType.DOUBLE;
      case DECIMAL ->
          DataType.ofNumeric(
              ((Types.DecimalType) primitiveType).precision(),
              ((Types.DecimalType) primitiveType).scale());
      case STRING -> DataType.TEXT;
      case BINARY, FIXED -> DataType.BYTEA;
      case UUID -> DataType.UUID;
      case DATE -> DataType.DATE;
      case TIME -> DataType.TIME;
      case TIMESTAMP ->
          ((Types.TimestampType) primitiveType).shouldAdjustToUTC()
              ? DataType.TIMESTAMPTZ
              : DataType.TIMESTAMP;
      default -> throw QueryException.createUnsupported("the Iceberg type " + primitiveType);
    };
  }

  /** Returns a value of a primitive type in Iceberg's internal representation. */
  static @Nullable Object toIcebergValue(Type type, ScalarValue value) {
    if (type.typeId() == Type.TypeID.DECIMAL && !value.isNull()) {
      return value.toBigDecimal(toSqlType(type));
    }
    return switch (value) {
      case ScalarValue.NullValue() -> null;
      case ScalarValue.BooleanValue(boolean flag) -> flag;
      case ScalarValue.LongValue(long number) when type.typeId().javaClass() == Integer.class ->
          Integer.valueOf((int) number);
      case ScalarValue.LongValue(long number) -> Long.valueOf(number);
      case ScalarValue.DoubleValue(double number) when type.typeId() == Type.TypeID.FLOAT ->
          Float.valueOf((float) number);
      case ScalarValue.DoubleValue(double number) -> Double.valueOf(number);
      case ScalarValue.Int128Value(long high, long low) ->
          type.typeId() == Type.TypeID.UUID
              ? new UUID(high, low)
              : ByteBuffer.allocate(INT128_BYTES).putLong(high).putLong(low).flip();
      case ScalarValue.BytesValue bytes ->
          type.typeId() == Type.TypeID.STRING ? bytes.toString() : ByteBuffer.wrap(bytes.value());
      case ScalarValue.ListValue _ ->
          throw new IllegalArgumentException("type %s is not primitive".formatted(type));
    };
  }

  static ScalarValue toSqlValue(Type type, @Nullable Object value) {
    return switch (value) {
      case null -> ScalarValue.ofNull();
      case Boolean flag -> new ScalarValue.BooleanValue(flag);
      case BigDecimal decimal -> ScalarValue.ofNumeric(toSqlType(type), decimal);
      case Float _, Double _ -> new ScalarValue.DoubleValue(((Number) value).doubleValue());
      case Number number -> new ScalarValue.LongValue(number.longValue());
      case CharSequence text -> ScalarValue.ofText(text.toString());
      case UUID uuid ->
          new ScalarValue.Int128Value(
              uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
      case ByteBuffer bytes -> new ScalarValue.BytesValue(ByteBuffers.toByteArray(bytes));
      default ->
          throw new IllegalArgumentException(
              "unexpected %s for type %s".formatted(value.getClass(), type));
    };
  }

  /**
   * Returns whether all programs order the values of {@code type} alike. An interval is stored as
   * fixed bytes, whose order differs from its own. Iceberg's Java library compares UUIDs as signed
   * numbers, and its specification as unsigned bytes.
   */
  static boolean hasPortableBounds(Type type) {
    return type.typeId() != Type.TypeID.FIXED && type.typeId() != Type.TypeID.UUID;
  }

  /** {@code value} is in Iceberg's internal representation of {@code type}, as is the result. */
  @SuppressWarnings("unchecked") // The transform is bound to the value's type.
  static Object applyTransform(Transform<?, ?> transform, Type type, @Nullable Object value) {
    return ((Transform<Object, ?>) transform).bind(type).apply(value);
  }

  static ByteBuffer encodeBound(Type type, ScalarValue value) {
    return value instanceof ScalarValue.BytesValue(byte[] bytes)
        ? ByteBuffer.wrap(bytes)
        : Conversions.toByteBuffer(type, toIcebergValue(type, value));
  }

  static ScalarValue decodeBound(Type type, @Nullable ByteBuffer bytes) {
    // A string bound is compared as bytes, so it need not be valid UTF-8.
    return toSqlValue(
        type,
        bytes == null || type.typeId() == Type.TypeID.STRING
            ? bytes
            : Conversions.fromByteBuffer(type, bytes));
  }
}
