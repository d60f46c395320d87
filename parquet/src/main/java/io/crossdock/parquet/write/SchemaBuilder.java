package io.crossdock.parquet.write;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.TypeKind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/** Builds a file's schema with the type mapping of the Iceberg specification. */
final class SchemaBuilder {
  private static final int MAX_INT32_PRECISION = 9;
  private static final int INT128_BYTES = 16;

  /** A primitive column: the names from the root to it, and its SQL type. */
  record Leaf(List<String> path, DataType type) {}

  private final List<SchemaElement> elements = new ArrayList<>();
  private final List<Leaf> leaves = new ArrayList<>();
  private final List<String> path = new ArrayList<>();

  SchemaBuilder(List<TableColumn> columns) {
    elements.add(new SchemaElement("table").setNum_children(columns.size()));
    columns.forEach(this::addColumn);
  }

  List<SchemaElement> getElements() {
    return elements;
  }

  List<Leaf> getLeaves() {
    return leaves;
  }

  private void addColumn(TableColumn column) {
    SchemaElement element =
        new SchemaElement(column.name())
            .setRepetition_type(
                column.nullable() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
    if (column.fieldId() != TableColumn.NO_FIELD_ID) {
      element.setField_id(column.fieldId());
    }
    elements.add(element);
    path.add(column.name());
    switch (column.type().kind()) {
      case ARRAY ->
          addRepeatedGroup(
              element
                  .setConverted_type(ConvertedType.LIST)
                  .setLogicalType(LogicalType.LIST(new ListType())),
              "list",
              column.children());
      case MAP ->
          addRepeatedGroup(
              element
                  .setConverted_type(ConvertedType.MAP)
                  .setLogicalType(LogicalType.MAP(new MapType())),
              "key_value",
              column.children());
      case ROW -> {
        element.setNum_children(column.children().size());
        column.children().forEach(this::addColumn);
      }
      default -> {
        if (column.modifier() != null && column.modifier().isFixedLength()) {
          element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(column.modifier().value());
        } else {
          setPrimitiveType(element, column.type());
        }
        leaves.add(new Leaf(List.copyOf(path), column.type()));
      }
    }
    path.removeLast();
  }

  private void addRepeatedGroup(SchemaElement parent, String name, List<TableColumn> children) {
    parent.setNum_children(1);
    elements.add(
        new SchemaElement(name)
            .setRepetition_type(FieldRepetitionType.REPEATED)
            .setNum_children(children.size()));
    path.add(name);
    children.forEach(this::addColumn);
    path.removeLast();
  }

  private static void setPrimitiveType(SchemaElement element, DataType type) {
    TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
    switch (type.kind()) {
      case BOOLEAN -> element.setType(Type.BOOLEAN);
      case SMALLINT, INTEGER -> element.setType(Type.INT32);
      case BIGINT -> element.setType(Type.INT64);
      case REAL -> element.setType(Type.FLOAT);
      case DOUBLE -> element.setType(Type.DOUBLE);
      case NUMERIC -> setDecimalType(element, type);
      case TEXT, JSON, JSONB ->
          element
              .setType(Type.BYTE_ARRAY)
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
      case BYTEA -> element.setType(Type.BYTE_ARRAY);
      case UUID ->
          element
              .setType(Type.FIXED_LEN_BYTE_ARRAY)
              .setType_length(INT128_BYTES)
              .setLogicalType(LogicalType.UUID(new UUIDType()));
      case INTERVAL -> element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(INT128_BYTES);
      case DATE ->
          element
              .setType(Type.INT32)
              .setConverted_type(ConvertedType.DATE)
              .setLogicalType(LogicalType.DATE(new DateType()));
      case TIME ->
          element.setType(Type.INT64).setLogicalType(LogicalType.TIME(new TimeType(false, micros)));
      case TIMESTAMP, TIMESTAMPTZ ->
          element
              .setType(Type.INT64)
              .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(type.kind() == TypeKind.TIMESTAMPTZ, micros)));
      default -> throw QueryException.createUnsupported("Parquet columns of type " + type);
    }
  }

  private static void setDecimalType(SchemaElement element, DataType type) {
    element
        .setConverted_type(ConvertedType.DECIMAL)
        .setPrecision(type.precision())
        .setScale(type.scale())
        .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
    if (type.precision() <= DataType.MAX_LONG_PRECISION) {
      element.setType(type.precision() <= MAX_INT32_PRECISION ? Type.INT32 : Type.INT64);
    } else {
      element
          .setType(Type.FIXED_LEN_BYTE_ARRAY)
          .setType_length(BigInteger.TEN.pow(type.precision()).bitLength() / Byte.SIZE + 1);
    }
  }
}
