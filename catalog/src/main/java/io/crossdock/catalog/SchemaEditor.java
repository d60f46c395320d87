package io.crossdock.catalog;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.exceptions.ValidationException;

/** Stages the column edits that every Iceberg reader can apply to the existing data files. */
final class SchemaEditor {
  private final IcebergTable base;
  private final StagedTable staged;

  SchemaEditor(IcebergTable base, StagedTable staged) {
    this.base = base;
    this.staged = staged;
  }

  void applyEdit(TableEdit.ColumnEdit edit) {
    if (!(edit instanceof TableEdit.WidenColumn || edit instanceof TableEdit.DropNotNull)) {
      pinNamesOfForeignFiles();
    }
    String nameMapping = staged.current().properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    try {
      switch (edit) {
        case TableEdit.AddColumn(TableColumn column) -> addColumn(column);
        case TableEdit.WidenColumn(TableColumn column) ->
            widenColumn(getColumn(column.name()), column);
        case TableEdit.RenameColumn(String name, String newName) ->
            renameColumn(getColumn(name), newName);
        case TableEdit.DropColumn drop -> dropColumn(getColumn(drop.columnName()));
        case TableEdit.DropNotNull(String name) ->
            startUpdate().makeColumnOptional(getColumn(name).name()).commit();
      }
    } catch (IllegalArgumentException | ValidationException failure) {
      throw QueryException.createUnsupported(
          "this change of column \"%s\" (%s)".formatted(edit.columnName(), failure.getMessage()));
    }
    // Iceberg adds the new names to the mapping, but an existing file can use them for other
    // values.
    if (nameMapping != null) {
      staged.setProperties(Map.of(TableProperties.DEFAULT_NAME_MAPPING, nameMapping));
    }
  }

  private void addColumn(TableColumn column) {
    if (!column.nullable()) {
      throw QueryException.createUnsupported("ADD COLUMN with NOT NULL");
    }
    checkNameAvailable(column.name(), TableColumn.NO_FIELD_ID);
    PartitionNames.releaseName(staged, column.name());
    startUpdate().addColumn(null, column.name(), IcebergTypes.toIcebergType(column)).commit();
    IcebergTypes.recordSqlType(staged, column);
  }

  private void renameColumn(TableColumn column, String newName) {
    checkNameAvailable(newName, column.fieldId());
    PartitionNames.releaseName(staged, newName);
    startUpdate().renameColumn(column.name(), newName).commit();
  }

  private void dropColumn(TableColumn column) {
    if (base.getColumns().size() == 1) {
      throw QueryException.createUnsupported("tables without columns");
    }
    TableMetadata metadata = base.getMetadata();
    Schema dropped = new Schema(metadata.schema().findField(column.fieldId()));
    Set<Integer> specIds =
        metadata.specs().stream()
            .filter(spec ->
                spec.fields().stream()
                    .anyMatch(field -> dropped.findField(field.sourceId()) != null))
            .map(PartitionSpec::specId)
            .collect(Collectors.toSet());
    if (specIds.contains(metadata.defaultSpecId())
        || metadata.sortOrder().fields().stream()
            .anyMatch(field -> dropped.findField(field.sourceId()) != null)) {
      throw new QueryException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop column \"%s\" because the table's files are partitioned or sorted by it"
              .formatted(column.name()));
    }
    if (!specIds.isEmpty()) {
      if (metadata.snapshots().stream()
          .flatMap(snapshot -> staged.listManifests(snapshot).stream())
          .anyMatch(manifest -> specIds.contains(manifest.getFile().partitionSpecId()))) {
        throw new QueryException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop column \"%s\" because files of a retained snapshot are partitioned by it; call system.rewrite_data_files and then system.expire_snapshots"
                .formatted(column.name()));
      }
      LayoutEditor.clearSpecs(staged, specIds);
    }
    startUpdate().deleteColumn(column.name()).commit();
  }

  private void widenColumn(TableColumn column, TableColumn widened) {
    if (!isWidening(column.type(), widened.type()) || !hasWiderModifier(column, widened)) {
      throw QueryException.createUnsupported(
          "a change of the type of column \"%s\" that needs a rewrite; use CREATE OR REPLACE TABLE AS"
              .formatted(column.name()));
    }
    startUpdate()
        .updateColumn(column.name(), IcebergTypes.toIcebergType(widened).asPrimitiveType())
        .commit();
    IcebergTypes.recordSqlType(staged, widened);
    PortableBounds.rewriteNarrowBounds(staged, base.getMetadata().schema());
  }

  private static boolean isWidening(DataType source, DataType target) {
    return source.equals(target)
        || switch (source.kind()) {
          case SMALLINT -> target.isInteger();
          case INTEGER -> target.kind() == TypeKind.BIGINT;
          case REAL -> target.kind() == TypeKind.DOUBLE;
          case NUMERIC ->
              target.kind() == TypeKind.NUMERIC
                  && !source.isUnconstrainedNumeric()
                  && !target.isUnconstrainedNumeric()
                  && source.scale() == target.scale()
                  && source.precision() <= target.precision();
          default -> false;
        };
  }

  private static boolean hasWiderModifier(TableColumn column, TableColumn widened) {
    TypeModifier source = column.modifier();
    TypeModifier target = widened.modifier();
    // The values of a CHAR column are padded to its length, and compared without the padding.
    if (isPadded(column) || isPadded(widened)) {
      return isPadded(column) == isPadded(widened) && Objects.equals(source, target);
    }
    return target == null || (source != null && source.value() <= target.value());
  }

  private static boolean isPadded(TableColumn column) {
    return column.type().isBlankPadded();
  }

  /**
   * Without a name mapping, a scan matches the fields of files without ids by the current names.
   */
  private void pinNamesOfForeignFiles() {
    if (!base.getMetadata().properties().containsKey(TableProperties.DEFAULT_NAME_MAPPING)
        && staged.streamForeignFiles().findAny().isPresent()) {
      staged.setProperties(
          Map.of(
              TableProperties.DEFAULT_NAME_MAPPING, NameMappings.extendMapping(base, List.of())));
    }
  }

  private void checkNameAvailable(String name, int fieldId) {
    if (base.getMetadata().schema().asStruct().field(name) != null) {
      throw new QueryException(
          SqlState.DUPLICATE_COLUMN, "column \"%s\" already exists".formatted(name));
    }
    // A scan matches the columns of files without field ids by name, in any letter case.
    if (NameMappings.mapsToOtherField(staged.current().properties(), name, fieldId)) {
      throw new QueryException(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" has, ignoring letter case, the name of a column of the table's added files"
              .formatted(name));
    }
  }

  private TableColumn getColumn(String name) {
    return base.findColumn(name)
        .orElseThrow(() ->
            new QueryException(
                SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist".formatted(name)));
  }

  private UpdateSchema startUpdate() {
    return staged.getTable().updateSchema();
  }
}
