package io.crossdock.master.statement;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.catalog.AccessControl;
import io.crossdock.master.catalog.Relation;
import io.crossdock.master.catalog.Relations;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.master.system.PostgresCatalog;
import io.crossdock.master.system.SystemCatalog;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation.Rows;
import io.crossdock.sql.Relation.Scan;
import io.crossdock.sql.Relation.View;
import io.crossdock.sql.SqlParser;
import io.crossdock.sql.SqlPlanner;
import io.crossdock.sql.Statement;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Resolves the planner's names against a statement's view of the metadata. */
final class CatalogResolver implements PostgresCatalog.SessionView {
  /**
   * Bound while a view is planned for its columns, since the view can read the catalog of columns.
   */
  private static final ScopedValue<Boolean> IS_DESCRIBING_VIEW = ScopedValue.newInstance();

  private static final Set<String> PRIVATE_COLUMNS = Set.of("sql", "error");
  private static final ScalarValue HIDDEN_TEXT = ScalarValue.ofText("<insufficient privilege>");

  private final StatementScope scope;
  private final String sessionUserName;
  private final BiConsumer<Relation, String> readListener;
  private final Map<QualifiedName, Scan> internalScans = new HashMap<>();
  private final Map<QualifiedName, QualifiedName> tableNamesByScanName = new HashMap<>();
  private final Map<String, Rows> systemTables = new HashMap<>();
  private boolean hasUnversionedInput;

  CatalogResolver(StatementScope scope) {
    this(scope, (_, _) -> {});
  }

  /** See {@link StatementContext#createRelationResolver}. */
  CatalogResolver(StatementScope scope, BiConsumer<Relation, String> readListener) {
    this(scope, scope.userName(), readListener);
  }

  /** Within a view, the user of {@code scope} is the view's owner. */
  private CatalogResolver(
      StatementScope scope, String sessionUserName, BiConsumer<Relation, String> readListener) {
    this.readListener = readListener;
    this.scope = scope;
    this.sessionUserName = sessionUserName;
  }

  /**
   * Returns the SQL name by which generated queries read {@code scan}, without a privilege check.
   */
  QualifiedName addInternalScan(Scan scan) {
    QualifiedName name =
        new QualifiedName(SystemCatalog.SCHEMA_NAME, "scan_" + internalScans.size());
    internalScans.put(name, scan);
    return name;
  }

  /** Like {@link #addInternalScan}, for a scan that column references qualify as {@code table}. */
  QualifiedName addTableScan(Scan scan, Relation table) {
    QualifiedName name = addInternalScan(scan);
    tableNamesByScanName.put(name, new QualifiedName(table.schemaName(), table.name()));
    return name;
  }

  @Override
  public QualifiedName qualifyName(QualifiedName name) {
    if (name.schema() != null) {
      return tableNamesByScanName.getOrDefault(name, name);
    }
    return new QualifiedName(
        PostgresCatalog.isCatalogName(name) ? "pg_catalog" : scope.resolveSchema(name),
        name.name());
  }

  /** Returns whether a resolved relation may change without a change of the metadata. */
  boolean hasUnversionedInput() {
    return hasUnversionedInput;
  }

  @Override
  public Optional<io.crossdock.sql.Relation> findRelation(QualifiedName name) {
    if (internalScans.containsKey(name)) {
      return Optional.of(internalScans.get(name));
    } else if (PostgresCatalog.isCatalogName(name)) {
      hasUnversionedInput = true;
      return new PostgresCatalog(scope.transaction(), scope.services().systemCatalog(), this)
          .findRelation(name);
    }
    String schemaName = scope.resolveSchema(name);
    if (!schemaName.equals(SystemCatalog.SCHEMA_NAME)) {
      return Relations.findRelation(scope.transaction(), schemaName, name.name())
          .map(relation -> {
            scope.getAccessControl().checkRelation(relation, Statement.Privilege.SELECT);
            readListener.accept(relation, scope.userName());
            return convertRelation(relation);
          });
    }
    hasUnversionedInput = true;
    SystemCatalog catalog = scope.services().systemCatalog();
    return catalog
        .findColumns(name.name())
        .map(columns ->
            systemTables.computeIfAbsent(
                name.name(),
                tableName ->
                    new Rows(columns, hideOtherUsersText(columns, catalog.readRows(tableName)))));
  }

  /** An error message can quote data, so it is as private as the SQL text. */
  private List<List<ScalarValue>> hideOtherUsersText(
      List<DataType.Field> columns, List<List<ScalarValue>> rows) {
    AccessControl access = new AccessControl(scope.transaction(), sessionUserName);
    List<String> names = columns.stream().map(DataType.Field::name).toList();
    int userIndex = names.indexOf("user_name");
    return rows.stream()
        .map(row ->
            access.canActAs(
                    userIndex < 0
                        ? null
                        : ValueText.format(DataType.TEXT, row.get(userIndex), ZoneOffset.UTC))
                ? row
                : IntStream.range(0, row.size())
                    .mapToObj(i ->
                        PRIVATE_COLUMNS.contains(names.get(i)) && !row.get(i).isNull()
                            ? HIDDEN_TEXT
                            : row.get(i))
                    .toList())
        .toList();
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
            SqlParser.parseQuery(formatViewQuery(relation)),
            new CatalogResolver(scope.enterView(relation), sessionUserName, readListener));
      }
      case SOURCE -> {
        SourceDefinition source =
            scope.services().streams().getSourceDefinition(scope.transaction(), relation);
        yield new Scan(new ScanSource.Kafka(source), convertFields(source.columns()));
      }
    };
  }

  /** A {@code *} must not expose a column that was added to a table after the view was granted. */
  private static String formatViewQuery(Relation view) {
    return "SELECT %s FROM (\n%s\n) AS definition"
        .formatted(
            requireNonNull(view.viewColumnNames()).stream()
                .map(QualifiedName::quoteIdentifier)
                .collect(Collectors.joining(", ")),
            view.definitionSql());
  }

  @Override
  public io.crossdock.sql.Relation resolveFiles(
      String functionName, String pattern, Map<String, String> options) {
    scope.getAccessControl().checkSuperuser("call " + functionName);
    hasUnversionedInput = true;
    if (!functionName.equals("read_parquet")) {
      ScanSource.TextFiles files =
          TextFilePlanner.resolveFiles(
              functionName.equals("read_csv") ? TextFormat.Kind.CSV : TextFormat.Kind.JSON,
              pattern,
              options,
              scope.services().context());
      return new Scan(files, files.columns());
    } else if (!options.isEmpty()) {
      throw QueryException.createUnsupported("options of read_parquet");
    }
    return new Scan(
        new ScanSource.ParquetFiles(pattern),
        scope.services().context().tableStore().openParquetFiles(pattern).getColumns());
  }

  @Override
  public void evaluatePlan(
      PlanNode plan, IdAllocator ids, String feature, Consumer<List<ScalarValue>> rowConsumer) {
    hasUnversionedInput = true;
    PlanEvaluator evaluator =
        IS_DESCRIBING_VIEW.isBound() ? PlanEvaluator.DESCRIBING : scope.planEvaluator();
    if (evaluator == null) {
      PostgresCatalog.SessionView.super.evaluatePlan(plan, ids, feature, rowConsumer);
    } else {
      evaluator.evaluatePlan(plan, ids, scope, rowConsumer);
    }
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
    io.crossdock.sql.Relation relation =
        convertRelation(
            Relations.getRelation(scope.transaction(), scope.resolveSchema(name), name.name()));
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
