package io.crossdock.master.statement;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.catalog.AccessControl;
import io.crossdock.master.catalog.Relation;
import io.crossdock.master.catalog.Relations;
import io.crossdock.master.catalog.ViewBinding;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.master.system.PostgresCatalog;
import io.crossdock.master.system.SystemCatalog;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation.Rows;
import io.crossdock.sql.Relation.Scan;
import io.crossdock.sql.Relation.View;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the planner's names against a statement's view of the metadata. */
final class CatalogResolver implements PostgresCatalog.SessionView {
  /**
   * Bound while a view is planned for its columns, since the view can read the catalog of columns.
   */
  private static final ScopedValue<Boolean> IS_DESCRIBING_VIEW = ScopedValue.newInstance();

  private static final Set<String> PRIVATE_COLUMNS = Set.of("sql", "error", "definition");
  private static final ScalarValue HIDDEN_TEXT = ScalarValue.ofText("<insufficient privilege>");

  private final StatementScope scope;
  private final String sessionUserName;

  /** Null unless a stream is being planned. */
  private final @Nullable BiConsumer<Relation, Optional<String>> readListener;

  private final Map<QualifiedName, Scan> internalScans = new HashMap<>();
  private final Map<QualifiedName, QualifiedName> tableNamesByScanName = new HashMap<>();
  private final Map<String, Rows> systemTables = new HashMap<>();
  private final Set<ViewBinding.Input> resolvedInputs = new LinkedHashSet<>();

  /** The binding of the view whose names this instance resolves, if any. */
  private final @Nullable ViewBinding binding;

  private boolean hasUnversionedInput;

  CatalogResolver(StatementScope scope) {
    this(scope, scope.userName(), null, null);
  }

  /** See {@link StatementContext#createRelationResolver}. */
  CatalogResolver(StatementScope scope, BiConsumer<Relation, Optional<String>> readListener) {
    this(scope, scope.userName(), readListener, null);
  }

  /** Within a view, the user of {@code scope} is the view's owner. */
  private CatalogResolver(
      StatementScope scope,
      String sessionUserName,
      @Nullable BiConsumer<Relation, Optional<String>> readListener,
      @Nullable ViewBinding binding) {
    this.readListener = readListener;
    this.binding = binding;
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
        PostgresCatalog.isCatalogName(name) ? "pg_catalog" : resolveSchema(name), name.name());
  }

  private String resolveSchema(QualifiedName name) {
    return findBoundInput(name)
        .map(ViewBinding.Input::schemaName)
        .orElseGet(() -> scope.resolveSchema(name));
  }

  private Optional<ViewBinding.Input> findBoundInput(QualifiedName name) {
    return binding == null ? Optional.empty() : binding.findInput(name);
  }

  /** Returns the stored relations that were resolved, without those within views. */
  List<ViewBinding.Input> getResolvedInputs() {
    return List.copyOf(resolvedInputs);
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
      addUnversionedInput("the catalog relation " + name.name());
      return new PostgresCatalog(scope.transaction(), scope.services().systemCatalog(), this)
          .findRelation(name);
    }
    String schemaName = resolveSchema(name);
    if (!schemaName.equals(SystemCatalog.SCHEMA_NAME)) {
      return Relations.findRelation(scope.transaction(), schemaName, name.name())
          .map(relation -> {
            scope.getAccessControl().checkRelation(relation, Statement.Privilege.SELECT);
            if (readListener != null) {
              readListener.accept(relation, Optional.empty());
            }
            Optional<Set<String>> boundNames =
                findBoundInput(name).map(input -> Set.copyOf(input.columnNames()));
            io.crossdock.sql.Relation converted =
                convertRelation(
                    relation,
                    columnName -> boundNames.isEmpty() || boundNames.get().contains(columnName));
            resolvedInputs.add(
                new ViewBinding.Input(
                    name,
                    schemaName,
                    converted instanceof Scan scan
                        ? scan.columns().stream().map(TableColumn::name).toList()
                        : requireNonNull(relation.viewColumnNames())));
            return converted;
          })
          .or(() -> findSnapshotListing(name));
    }
    addUnversionedInput("the system table " + name.name());
    SystemCatalog catalog = scope.services().systemCatalog();
    return catalog
        .findColumns(name.name())
        .map(columns ->
            systemTables.computeIfAbsent(
                name.name(),
                tableName ->
                    new Rows(columns, hidePrivateText(columns, catalog.readRows(tableName)))));
  }

  private Optional<Rows> findSnapshotListing(QualifiedName name) {
    if (!name.name().endsWith(TableVersions.LISTING_SUFFIX)) {
      return Optional.empty();
    }
    String tableName =
        name.name().substring(0, name.name().lastIndexOf(TableVersions.LISTING_SUFFIX));
    return Optional.of(loadVersions(new QualifiedName(name.schema(), tableName)).buildListing());
  }

  @Override
  public Scan resolveVersion(QualifiedName name, boolean isTimestamp, String expressionSql) {
    TableVersions.Version version = loadVersions(name).getByExpression(expressionSql, isTimestamp);
    return createScan(version.table().withMetadataLocation(version.point().metadataLocation()));
  }

  @Override
  public boolean isStreaming() {
    return readListener != null;
  }

  /** A stream would keep the rows that the input has when it is planned. */
  private void addUnversionedInput(String description) {
    if (isStreaming()) {
      throw QueryException.createUnsupported(description + " in a materialized view or sink");
    }
    hasUnversionedInput = true;
  }

  private TableVersions loadVersions(QualifiedName name) {
    addUnversionedInput("the snapshots of a table");
    Relation table = Relations.getRelation(scope.transaction(), resolveSchema(name), name.name());
    scope.getAccessControl().checkRelation(table, Statement.Privilege.SELECT);
    return new TableVersions(table, scope);
  }

  /** An error message can quote data, so it is as private as the SQL text. */
  private List<List<ScalarValue>> hidePrivateText(
      List<DataType.Field> columns, List<List<ScalarValue>> rows) {
    AccessControl access = new AccessControl(scope.transaction(), sessionUserName);
    List<String> names = columns.stream().map(DataType.Field::name).toList();
    if (names.contains("operators")) {
      return new StageVisibility(scope.transaction(), access, names).filterRows(rows);
    }
    List<List<ScalarValue>> visibleRows = new ArrayList<>();
    for (List<ScalarValue> row : rows) {
      Function<String, String> textReader =
          name -> ValueText.format(DataType.TEXT, row.get(names.indexOf(name)), ZoneOffset.UTC);
      boolean isVisible =
          names.contains("definition")
              ? canReadDefinition(
                  new QualifiedName(textReader.apply("schema_name"), textReader.apply("name")))
              : access.canActAs(names.contains("user_name") ? textReader.apply("user_name") : null);
      visibleRows.add(
          isVisible
              ? row
              : IntStream.range(0, row.size())
                  .mapToObj(i ->
                      PRIVATE_COLUMNS.contains(names.get(i)) && !row.get(i).isNull()
                          ? HIDDEN_TEXT
                          : row.get(i))
                  .toList());
    }
    return visibleRows;
  }

  @Override
  public boolean canReadDefinition(QualifiedName name) {
    return Relations.findRelation(scope.transaction(), scope.resolveSchema(name), name.name())
        .filter(new AccessControl(scope.transaction(), sessionUserName)::canSelect)
        .isPresent();
  }

  /** {@code columnFilter} hides from a view the columns that were added after its creation. */
  private io.crossdock.sql.Relation convertRelation(
      Relation relation, Predicate<String> columnFilter) {
    if (relation.kind() == Relation.Kind.VIEW) {
      return convertView(relation, columnFilter);
    }
    Scan scan = createScan(relation);
    return new Scan(
        scan.source(),
        scan.columns().stream().filter(column -> columnFilter.test(column.name())).toList());
  }

  private Scan createScan(Relation relation) {
    if (relation.kind() == Relation.Kind.SOURCE) {
      SourceDefinition source =
          scope.services().streams().getSourceDefinition(scope.transaction(), relation);
      return new Scan(new ScanSource.Kafka(source), convertFields(source.columns()));
    }
    return new Scan(
        new ScanSource.IcebergTable(
            relation.getQualifiedName(), requireNonNull(relation.metadataLocation())),
        scope.loadTable(relation).getColumns());
  }

  private @Nullable BiConsumer<Relation, Optional<String>> createViewListener(Relation view) {
    BiConsumer<Relation, Optional<String>> listener = readListener;
    return listener == null
        ? null
        : (relation, innerOwner) ->
            listener.accept(relation, Optional.of(innerOwner.orElse(view.ownerName())));
  }

  View convertView(Relation view, Predicate<String> columnFilter) {
    hasUnversionedInput = true;
    Optional<ViewBinding> viewBinding = scope.transaction().get(ViewBinding.KEYSPACE, view.id());
    ParsedQuery query =
        new ParsedQuery(
            requireNonNull(view.definitionSql()),
            false,
            viewBinding.map(ViewBinding::operations).orElse(List.of()));
    return new View(
        query.addOperation(
            new ParsedQuery.SelectColumns(
                requireNonNull(view.viewColumnNames()).stream().filter(columnFilter).toList())),
        new CatalogResolver(
            scope.enterView(view),
            sessionUserName,
            createViewListener(view),
            viewBinding.orElse(null)),
        viewBinding.map(ViewBinding::timeZone).orElse(null));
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
              scope);
      return new Scan(
          files,
          Stream.concat(files.columns().stream(), files.partitionColumns().stream()).toList());
    } else if (!options.isEmpty()) {
      throw QueryException.createUnsupported("options of read_parquet");
    }
    return new Scan(
        new ScanSource.ParquetFiles(pattern),
        scope.fileListings().openParquetFiles(pattern).getColumns());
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
            Relations.getRelation(scope.transaction(), scope.resolveSchema(name), name.name()),
            _ -> true);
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
