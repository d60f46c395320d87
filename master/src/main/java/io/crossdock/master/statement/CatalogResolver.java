package io.crossdock.master.statement;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.catalog.Relation;
import io.crossdock.master.catalog.Relations;
import io.crossdock.master.catalog.Role;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.master.system.PostgresCatalog;
import io.crossdock.master.system.SystemCatalog;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation.Rows;
import io.crossdock.sql.Relation.Scan;
import io.crossdock.sql.Relation.View;
import io.crossdock.sql.SqlParser;
import io.crossdock.sql.SqlPlanner;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Resolves the planner's names against a statement's view of the metadata. */
final class CatalogResolver implements PostgresCatalog.SessionView {
  /**
   * Bound while a view is planned for its columns, since the view can read the catalog of columns.
   */
  private static final ScopedValue<Boolean> IS_DESCRIBING_VIEW = ScopedValue.newInstance();

  private final StatementScope scope;
  private final Map<String, Rows> systemTables = new HashMap<>();
  private boolean hasUnversionedInput;

  CatalogResolver(StatementScope scope) {
    this.scope = scope;
  }

  /** Returns whether a resolved relation may change without a change of the metadata. */
  boolean hasUnversionedInput() {
    return hasUnversionedInput;
  }

  @Override
  public Optional<io.crossdock.sql.Relation> findRelation(QualifiedName name) {
    if (PostgresCatalog.isCatalogName(name)) {
      hasUnversionedInput = true;
      return new PostgresCatalog(scope.transaction(), scope.services().systemCatalog(), this)
          .findRelation(name);
    }
    String schemaName = scope.resolveSchema(name);
    if (!schemaName.equals(SystemCatalog.SCHEMA_NAME)) {
      return Relations.findRelation(scope.transaction(), schemaName, name.name())
          .map(this::convertRelation);
    }
    hasUnversionedInput = true;
    SystemCatalog catalog = scope.services().systemCatalog();
    return catalog
        .findColumns(name.name())
        .map(columns ->
            systemTables.computeIfAbsent(
                name.name(), tableName -> new Rows(columns, catalog.readRows(tableName))));
  }

  private io.crossdock.sql.Relation convertRelation(Relation relation) {
    return switch (relation.kind()) {
      case TABLE, MATERIALIZED_VIEW -> {
        String location = requireNonNull(relation.metadataLocation());
        yield new Scan(
            new ScanSource.IcebergTable(relation.getQualifiedName(), location),
            scope.services().context().tableStore().loadTable(location).getColumns());
      }
      case VIEW -> {
        hasUnversionedInput = true;
        yield new View(
            SqlParser.parseQuery(requireNonNull(relation.definitionSql())),
            new CatalogResolver(scope.withSearchPath(requireNonNull(relation.searchPath()))));
      }
      case SOURCE -> {
        SourceDefinition source =
            scope.services().streams().getSourceDefinition(scope.transaction(), relation);
        yield new Scan(new ScanSource.Kafka(source), convertFields(source.columns()));
      }
    };
  }

  @Override
  public io.crossdock.sql.Relation resolveFiles(String functionName, String pattern) {
    if (!scope
        .transaction()
        .get(Role.KEYSPACE, scope.userName())
        .map(Role::isSuperuser)
        .orElse(false)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE, "only a superuser may call " + functionName);
    }
    if (!functionName.equals("read_parquet")) {
      throw QueryException.createUnsupported(functionName);
    }
    hasUnversionedInput = true;
    return new Scan(
        new ScanSource.ParquetFiles(pattern),
        scope.services().context().tableStore().openParquetFiles(pattern).getColumns());
  }

  @Override
  public boolean isVisible(QualifiedName name) {
    return scope.resolveSchema(new QualifiedName(null, name.name())).equals(name.schema());
  }

  @Override
  public List<TableColumn> describeColumns(QualifiedName name) {
    if (IS_DESCRIBING_VIEW.isBound()) {
      return List.of();
    } else if (SystemCatalog.SCHEMA_NAME.equals(name.schema())) {
      return convertFields(scope.services().systemCatalog().findColumns(name.name()).orElseThrow());
    }
    io.crossdock.sql.Relation relation = findRelation(name).orElseThrow();
    if (!(relation instanceof View view)) {
      return ((Scan) relation).columns();
    }
    try {
      SqlPlanner planner =
          new SqlPlanner(view.resolver(), scope.getEvaluationContext(), new IdAllocator());
      return convertFields(
          ScopedValue.where(IS_DESCRIBING_VIEW, true)
              .call(() -> planner.planQuery(view.query(), List.of()))
              .fields());
    } catch (QueryException _) {
      return List.of();
    }
  }

  private static List<TableColumn> convertFields(List<DataType.Field> fields) {
    return fields.stream().map(field -> TableColumn.of(field.name(), field.type())).toList();
  }

  @Override
  public Map<String, String> getSettings() {
    return scope.settings().listValues(false);
  }

  @Override
  public Optional<String> findSetting(String name) {
    return switch (name) {
      case "current_schema" -> scope.findCurrentSchema();
      case "current_database" -> Optional.of(SessionFactory.DATABASE_NAME);
      default -> scope.settings().findValue(name);
    };
  }
}
