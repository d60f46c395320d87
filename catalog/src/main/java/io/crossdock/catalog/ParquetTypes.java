package io.crossdock.catalog;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.LeafColumn.Representation;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.parquet.format.Type;

/** Compares the types that several files, or a file and a table, have for one column. */
final class ParquetTypes {
  private static final int INTERVAL_BYTES = 16;

  private ParquetTypes() {}

  /**
   * Returns the type of {@code field}, with UNKNOWN for each leaf of Parquet's NULL type.
   *
   * @param exactCopy the field's copy of {@link StoredNumerics}, or else the field itself
   */
  static DataType getDeclaredType(ParquetField field, ParquetField exactCopy) {
    if (field.isAlwaysNull()) {
      return DataType.UNKNOWN;
    } else if (field.type().equals(StoredNumerics.DECIMAL_TYPE)
        && exactCopy.type().equals(DataType.TEXT)) {
      return DataType.NUMERIC;
    }
    List<ParquetField> copies =
        exactCopy.children().size() == field.children().size()
            ? exactCopy.children()
            : field.children();
    return replaceChildren(
        field.type(), i -> getDeclaredType(field.children().get(i), copies.get(i)));
  }

  /** Replaces UNKNOWN with INTEGER, in which Parquet's NULL type is stored. */
  static DataType resolveUnknown(DataType type) {
    return type.kind() == TypeKind.UNKNOWN
        ? DataType.INTEGER
        : replaceChildren(type, i -> resolveUnknown(type.fields().get(i).type()));
  }

  private static DataType replaceChildren(DataType type, IntFunction<DataType> childTypes) {
    return new DataType(
        type.kind(),
        type.precision(),
        type.scale(),
        IntStream.range(0, type.fields().size())
            .mapToObj(i -> new DataType.Field(type.fields().get(i).name(), childTypes.apply(i)))
            .toList());
  }

  /** Returns the common type if there is one. {@link #isReadableAs} must confirm the result. */
  static DataType uniteTypes(DataType first, DataType second) {
    if (first.kind() == TypeKind.UNKNOWN
        || (first.kind() == TypeKind.TIMESTAMP && second.kind() == TypeKind.TIMESTAMPTZ)) {
      return second;
    } else if (first.equals(second)) {
      return first;
    } else if (first.isNumber() && second.isNumber()) {
      return uniteNumbers(first, second);
    } else if (first.isJson() && (second.isJson() || second.equals(DataType.TEXT))) {
      // A scan converts no text, so the less strict type wins. Earlier exports have JSON as TEXT.
      return second.isJson() ? DataType.JSON : second;
    } else if (first.kind() == TypeKind.BYTEA && second.kind() == TypeKind.INTERVAL) {
      return second;
    } else if (first.kind() != second.kind()) {
      return first;
    } else if (first.kind() == TypeKind.ROW) {
      return DataType.ofRow(uniteFields(first.fields(), second.fields()));
    }
    return replaceChildren(first, _ -> uniteTypes(first.getElementType(), second.getElementType()));
  }

  /** Matches fields as a scan does: by the exact name, and otherwise in any letter case. */
  static List<DataType.Field> uniteFields(List<DataType.Field> first, List<DataType.Field> second) {
    List<DataType.Field> united = new ArrayList<>();
    List<DataType.Field> added = new ArrayList<>(second);
    for (DataType.Field field : first) {
      DataType.Field match =
          second.stream()
              .filter(other -> other.name().equals(field.name()))
              .findFirst()
              .or(() ->
                  second.stream()
                      .filter(other -> other.name().equalsIgnoreCase(field.name()))
                      .findFirst())
              .orElse(field);
      added.remove(match);
      united.add(new DataType.Field(field.name(), uniteTypes(field.type(), match.type())));
    }
    united.addAll(added);
    return united;
  }

  private static DataType uniteNumbers(DataType first, DataType second) {
    if (first.isFloatingPoint() || second.isFloatingPoint()) {
      return DataType.DOUBLE;
    } else if (first.isUnconstrainedNumeric() || second.isUnconstrainedNumeric()) {
      return DataType.NUMERIC;
    } else if (first.isInteger() && second.isInteger()) {
      return first.kind().compareTo(second.kind()) > 0 ? first : second;
    }
    int scale = Math.max(first.scale(), second.scale());
    int precision = Math.max(getIntegerDigitCount(first), getIntegerDigitCount(second)) + scale;
    return DataType.ofNumeric(Math.min(precision, DataType.MAX_PRECISION), scale);
  }

  private static int getIntegerDigitCount(DataType type) {
    return type.isInteger() ? DataType.MAX_LONG_PRECISION + 1 : type.precision() - type.scale();
  }

  /** Returns whether a scan can produce {@code field} in the type of {@code column}. */
  static boolean isReadableAs(ParquetField field, TableColumn column) {
    return isCompatible(field, column, false);
  }

  /**
   * Like {@link #isReadableAs}, but requires the same row fields, and one of Iceberg's type
   * promotions.
   */
  static boolean isImportableAs(ParquetField field, TableColumn column) {
    return isCompatible(field, column, true);
  }

  private static boolean isCompatible(ParquetField field, TableColumn column, boolean isImport) {
    if (field.leaf() != null) {
      return isCompatibleLeaf(field.leaf(), column.type(), isImport)
          || (!isImport && isStoredForm(field, column.type()));
    } else if (field.type().kind() != column.type().kind()) {
      return false;
    }
    List<ParquetField> components = field.getComponents();
    List<ParquetField> unmatched = new ArrayList<>(components);
    for (TableColumn child : column.children()) {
      ParquetField match =
          field.type().kind() == TypeKind.ARRAY
              ? components.getFirst()
              : ParquetFooter.findField(components, child);
      if (match == null
          ? isImport
          : !unmatched.remove(match) || !isCompatible(match, child, isImport)) {
        return false;
      }
    }
    return unmatched.isEmpty();
  }

  /** Returns whether the leaf {@code field} is how a table or an export stores {@code target}. */
  private static boolean isStoredForm(ParquetField field, DataType target) {
    DataType source = field.type();
    if (target.isUnconstrainedNumeric()) {
      return source.kind() == TypeKind.NUMERIC
          || (source.equals(DataType.TEXT) && StoredNumerics.isExactFieldId(field.fieldId()));
    }
    return target.kind() == TypeKind.INTERVAL
        && source.kind() == TypeKind.BYTEA
        && field.requireLeaf().typeLength() == INTERVAL_BYTES;
  }

  private static boolean isCompatibleLeaf(LeafColumn leaf, DataType target, boolean isImport) {
    DataType source = leaf.type();
    if (source.equalsIgnoringTextVariants(target)
        || (source.isJson() && target.isJson() && !isImport)
        || (source.isJson() && target.equals(DataType.TEXT))
        || leaf.representation() == Representation.ALWAYS_NULL) {
      return true;
    } else if (leaf.storageType() == Type.INT96) {
      // The format does not say whether INT96 is an instant or a local time.
      return target.kind() == TypeKind.TIMESTAMP || target.kind() == TypeKind.TIMESTAMPTZ;
    }
    return source.isNumber()
        && target.isNumber()
        && uniteNumbers(source, StoredNumerics.getStoredType(target))
            .equals(StoredNumerics.getStoredType(target))
        && !(isImport && leaf.requiresNumberCast(StoredNumerics.getStoredType(target)));
  }
}
