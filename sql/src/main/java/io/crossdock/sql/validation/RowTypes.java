package io.crossdock.sql.validation;

import io.crossdock.sql.PlanningGuard;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.rel.type.StructKind;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeName;

/** Calcite's row types. Their field names must be unique, so a repeated name gets a suffix. */
final class RowTypes {
  /** Checks the heap, because the row types of a chain of joins are quadratic in its length. */
  static final RelDataTypeFactory TYPE_FACTORY =
      new SqlTypeFactoryImpl(RelDataTypeSystem.DEFAULT) {
        @Override
        public RelDataType createStructType(
            StructKind kind, List<RelDataType> types, List<String> fieldNames) {
          PlanningGuard.checkLimitsNow();
          return super.createStructType(kind, types, fieldNames);
        }
      };

  /**
   * The type of every value. Calcite requires BOOLEAN of conditions and nothing of other values.
   */
  static final RelDataType VALUE_TYPE =
      TYPE_FACTORY.createTypeWithNullability(TYPE_FACTORY.createSqlType(SqlTypeName.BOOLEAN), true);

  private static final char SUFFIX_SEPARATOR = '\0';

  private RowTypes() {}

  static RelDataType createRowType(List<String> columnNames) {
    return TYPE_FACTORY.createStructType(
        Collections.nCopies(columnNames.size(), VALUE_TYPE), getFieldNames(columnNames));
  }

  static List<String> getFieldNames(List<String> columnNames) {
    Map<String, Integer> occurrenceCounts = new HashMap<>();
    List<String> fieldNames = new ArrayList<>();
    for (String name : columnNames) {
      int occurrenceCount = occurrenceCounts.merge(name, 1, Integer::sum);
      fieldNames.add(occurrenceCount == 1 ? name : name + SUFFIX_SEPARATOR + occurrenceCount);
    }
    return fieldNames;
  }

  static List<String> getColumnNames(RelDataType rowType) {
    return rowType.getFieldNames().stream().map(RowTypes::getColumnName).toList();
  }

  static String getColumnName(String fieldName) {
    int end = fieldName.indexOf(SUFFIX_SEPARATOR);
    return end < 0 ? fieldName : fieldName.substring(0, end);
  }

  /** Returns the index of the only column that is named {@code name}, or -1 if there is none. */
  static int findColumn(RelDataType rowType, String name) {
    if (rowType.getField(name + SUFFIX_SEPARATOR + 2, true, false) != null) {
      throw createAmbiguityError(name);
    }
    RelDataTypeField field = rowType.getField(name, true, false);
    return field == null ? -1 : field.getIndex();
  }

  static QueryException createAmbiguityError(String name) {
    return new QueryException(
        SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
  }
}
