package io.crossdock.parquet.format;

import static org.apache.parquet.format.FieldRepetitionType.OPTIONAL;
import static org.apache.parquet.format.FieldRepetitionType.REPEATED;

import io.crossdock.parquet.format.LeafColumn.Representation;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;

/**
 * Converts the schema of a footer to SQL types, with the format's rules for legacy lists and maps.
 */
public final class SchemaParser {
  private static final int MAX_DEPTH = 100;
  private static final int INT96_BYTES = 12;

  private record Node(SchemaElement element, List<Node> children) {
    boolean isRepeated() {
      return element.repetition_type == REPEATED;
    }
  }

  private record LeafType(DataType type, Representation representation) {
    LeafType(DataType type) {
      this(type, Representation.STANDARD);
    }
  }

  private final SparkMetadata spark;
  private final RecordedTypes recordedTypes;
  private final boolean isFromDuckDb;
  private int leafCount;

  private SchemaParser(List<KeyValue> metadata, String writerName) {
    isFromDuckDb = writerName.startsWith("DuckDB");
    spark = new SparkMetadata(metadata);
    // Another program can keep the metadata when it rewrites a file with other columns.
    recordedTypes = new RecordedTypes(writerName.startsWith("crossdock") ? metadata : List.of());
  }

  /** Returns the top-level fields. {@code metadata} is the footer's key-value metadata. */
  public static List<ParquetField> parseSchema(
      List<SchemaElement> elements, List<KeyValue> metadata, String writerName) {
    return new SchemaParser(metadata, writerName)
        .convertFields(readNode(elements.iterator(), 0).children(), 0, 0);
  }

  private static Node readNode(Iterator<SchemaElement> elements, int depth) {
    if (!elements.hasNext()) {
      throw new ParquetFormatException("the schema has fewer elements than its groups declare");
    }
    if (depth > MAX_DEPTH) {
      throw new ParquetFormatException(
          "the schema is nested more than %d levels deep".formatted(MAX_DEPTH));
    }
    SchemaElement element = elements.next();
    List<Node> children = new ArrayList<>();
    for (int i = 0; i < element.num_children; i++) {
      children.add(readNode(elements, depth + 1));
    }
    return new Node(element, children);
  }

  private List<ParquetField> convertFields(
      List<Node> nodes, int definitionLevel, int repetitionLevel) {
    List<ParquetField> fields = new ArrayList<>();
    for (Node node : nodes) {
      fields.add(convertField(node, definitionLevel, repetitionLevel));
    }
    return List.copyOf(fields);
  }

  private ParquetField convertField(Node node, int parentDefinitionLevel, int repetitionLevel) {
    if (node.isRepeated()) {
      ParquetField element = convertValue(node, parentDefinitionLevel + 1, repetitionLevel + 1);
      return createField(
          node, DataType.ofArray(element.type()), parentDefinitionLevel, List.of(element));
    }
    return convertValue(
        node,
        parentDefinitionLevel + (node.element().repetition_type == OPTIONAL ? 1 : 0),
        repetitionLevel);
  }

  /** Converts a node whose own repetition is already counted in the levels. */
  private ParquetField convertValue(Node node, int definitionLevel, int repetitionLevel) {
    SchemaElement element = node.element();
    if (node.children().isEmpty()) {
      if (element.type == null) {
        throw new ParquetFormatException(
            "column %s has neither a type nor fields".formatted(element.name));
      }
      LeafType leafType = getLeafType(element);
      DataType type = recordedTypes.getType(leafCount, leafType.type());
      LeafColumn leaf =
          new LeafColumn(
              leafCount++,
              element.type,
              getTypeLength(element),
              type,
              isFromDuckDb && leafType.representation() == Representation.NANOSECONDS
                  ? Representation.DUCKDB_NANOSECONDS
                  : leafType.representation(),
              definitionLevel,
              repetitionLevel,
              spark.findCalendar(element.type, leafType.type()));
      return new ParquetField(
          element.name,
          getFieldId(element),
          leaf.type(),
          definitionLevel,
          node.isRepeated(),
          List.of(),
          leaf);
    }
    LogicalType logical = getLogicalType(element);
    boolean isMap =
        logical.isSetMAP()
            || element.converted_type == ConvertedType.MAP
            || element.converted_type == ConvertedType.MAP_KEY_VALUE;
    boolean isList = logical.isSetLIST() || element.converted_type == ConvertedType.LIST;
    Node repeated = node.children().getFirst();
    if (!(isMap || isList) || node.children().size() != 1 || !repeated.isRepeated()) {
      return convertRow(node, definitionLevel, repetitionLevel);
    }
    if (isMap && repeated.children().size() == 2) {
      List<ParquetField> pair =
          convertFields(repeated.children(), definitionLevel + 1, repetitionLevel + 1);
      DataType type = DataType.ofMap(pair.getFirst().type(), pair.getLast().type());
      return createField(
          node,
          type,
          definitionLevel,
          List.of(createField(repeated, type.getElementType(), definitionLevel + 1, pair)));
    }
    // In a two-level list the repeated node is the element. A map without values is a list of keys.
    String repeatedName = repeated.element().name;
    boolean isTwoLevel =
        repeated.children().size() != 1
            || repeated.children().getFirst().isRepeated()
            || repeatedName.equals("array")
            || repeatedName.equals(element.name + "_tuple");
    ParquetField child =
        isTwoLevel
            ? convertValue(repeated, definitionLevel + 1, repetitionLevel + 1)
            : convertField(
                repeated.children().getFirst(), definitionLevel + 1, repetitionLevel + 1);
    return createField(node, DataType.ofArray(child.type()), definitionLevel, List.of(child));
  }

  private ParquetField convertRow(Node node, int definitionLevel, int repetitionLevel) {
    List<ParquetField> children = convertFields(node.children(), definitionLevel, repetitionLevel);
    DataType type =
        DataType.ofRow(
            children.stream()
                .map(child -> new DataType.Field(child.name(), child.type()))
                .toList());
    return createField(node, type, definitionLevel, children);
  }

  private static ParquetField createField(
      Node node, DataType type, int definitionLevel, List<ParquetField> children) {
    return new ParquetField(
        node.element().name,
        getFieldId(node.element()),
        type,
        definitionLevel,
        node.isRepeated(),
        children,
        null);
  }

  private static int getFieldId(SchemaElement element) {
    return element.isSetField_id() ? element.field_id : TableColumn.NO_FIELD_ID;
  }

  private static LogicalType getLogicalType(SchemaElement element) {
    return element.logicalType == null ? new LogicalType() : element.logicalType;
  }

  private static int getTypeLength(SchemaElement element) {
    if (element.type == Type.FIXED_LEN_BYTE_ARRAY && element.type_length <= 0) {
      throw new ParquetFormatException(
          "column %s has the fixed length %d".formatted(element.name, element.type_length));
    }
    return switch (element.type) {
      case FIXED_LEN_BYTE_ARRAY -> element.type_length;
      case INT96 -> INT96_BYTES;
      default -> 0;
    };
  }

  private LeafType getLeafType(SchemaElement element) {
    LogicalType logical = getLogicalType(element);
    ConvertedType converted = element.converted_type;
    if (logical.isSetUNKNOWN()) {
      return new LeafType(DataType.INTEGER, Representation.ALWAYS_NULL);
    }
    if (logical.isSetDECIMAL()) {
      return getDecimalType(logical.getDECIMAL().precision, logical.getDECIMAL().scale);
    }
    if (converted == ConvertedType.DECIMAL) {
      return getDecimalType(element.precision, element.scale);
    }
    return switch (element.type) {
      case BOOLEAN -> new LeafType(DataType.BOOLEAN);
      case FLOAT -> new LeafType(DataType.REAL);
      case DOUBLE -> new LeafType(DataType.DOUBLE);
      case INT96 -> new LeafType(spark.getInt96Type());
      case INT32, INT64 -> getIntegerType(element, logical);
      case BYTE_ARRAY -> {
        if (logical.isSetSTRING()
            || logical.isSetENUM()
            || converted == ConvertedType.UTF8
            || converted == ConvertedType.ENUM) {
          yield new LeafType(DataType.TEXT);
        }
        yield new LeafType(
            logical.isSetJSON() || converted == ConvertedType.JSON
                ? DataType.JSON
                : DataType.BYTEA);
      }
      case FIXED_LEN_BYTE_ARRAY -> {
        if (logical.isSetUUID() && element.type_length == 16) {
          yield new LeafType(DataType.UUID);
        }
        if (logical.isSetFLOAT16() && element.type_length == 2) {
          yield new LeafType(DataType.REAL, Representation.FLOAT16);
        }
        yield converted == ConvertedType.INTERVAL && element.type_length == 12
            ? new LeafType(DataType.INTERVAL, Representation.MILLISECOND_INTERVAL)
            : new LeafType(DataType.BYTEA);
      }
    };
  }

  private static LeafType getDecimalType(int precision, int scale) {
    if (precision > DataType.MAX_PRECISION) {
      throw QueryException.createUnsupported("Parquet decimals of %d digits".formatted(precision));
    }
    return new LeafType(DataType.ofNumeric(precision, scale));
  }

  private static LeafType getIntegerType(SchemaElement element, LogicalType logical) {
    boolean isInt64 = element.type == Type.INT64;
    if (logical.isSetTIMESTAMP()) {
      return new LeafType(
          logical.getTIMESTAMP().isAdjustedToUTC ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP,
          getRepresentation(logical.getTIMESTAMP().unit));
    }
    if (logical.isSetTIME()) {
      return new LeafType(DataType.TIME, getRepresentation(logical.getTIME().unit));
    }
    if (logical.isSetDATE()) {
      return new LeafType(DataType.DATE);
    }
    if (logical.isSetINTEGER()) {
      return getIntegerType(
          isInt64 ? Long.SIZE : logical.getINTEGER().bitWidth, logical.getINTEGER().isSigned);
    }
    return switch (element.converted_type) {
      case DATE -> new LeafType(DataType.DATE);
      case TIME_MILLIS -> new LeafType(DataType.TIME, Representation.MILLISECONDS);
      case TIME_MICROS -> new LeafType(DataType.TIME);
      case TIMESTAMP_MILLIS -> new LeafType(DataType.TIMESTAMPTZ, Representation.MILLISECONDS);
      case TIMESTAMP_MICROS -> new LeafType(DataType.TIMESTAMPTZ);
      case INT_8, INT_16 -> new LeafType(DataType.SMALLINT);
      case UINT_8 -> getIntegerType(Byte.SIZE, false);
      case UINT_16 -> getIntegerType(isInt64 ? Long.SIZE : Short.SIZE, false);
      case UINT_32, UINT_64 -> getIntegerType(isInt64 ? Long.SIZE : Integer.SIZE, false);
      case null, default -> new LeafType(isInt64 ? DataType.BIGINT : DataType.INTEGER);
    };
  }

  private static LeafType getIntegerType(int bitWidth, boolean signed) {
    if (!signed && bitWidth >= Integer.SIZE) {
      return new LeafType(
          bitWidth == Integer.SIZE ? DataType.BIGINT : DataType.ofNumeric(20, 0),
          Representation.UNSIGNED);
    }
    int signedBitWidth = bitWidth + (signed ? 0 : 1);
    Representation representation =
        signed ? Representation.STANDARD : Representation.NARROW_UNSIGNED;
    if (signedBitWidth <= Short.SIZE) {
      return new LeafType(DataType.SMALLINT, representation);
    }
    return new LeafType(
        signedBitWidth <= Integer.SIZE ? DataType.INTEGER : DataType.BIGINT, representation);
  }

  private static Representation getRepresentation(TimeUnit unit) {
    if (unit.isSetMILLIS()) {
      return Representation.MILLISECONDS;
    }
    if (unit.isSetNANOS()) {
      return Representation.NANOSECONDS;
    }
    if (!unit.isSetMICROS()) {
      throw new ParquetFormatException("a time column has an unknown unit");
    }
    return Representation.STANDARD;
  }
}
