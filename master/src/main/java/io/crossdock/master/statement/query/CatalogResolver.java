package io.crossdock.master.statement.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.execution.function.ResolvedFunction;
import io.crossdock.master.statement.query.BoundView.MissingColumnPolicy;
import io.crossdock.master.system.PostgresCatalog;
import io.crossdock.master.system.SessionDirectory;
import io.crossdock.master.system.SystemCatalog;
import io.crossdock.master.system.SystemTableReader;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.ForeignName;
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
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.ValueText;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the planner's names against a statement's view of the metadata. */
public final class CatalogResolver implements PostgresCatalog.SessionView {
  /** A qualified column, or Flink's processing time. */
  private static final Pattern ROW_TIME_PATTERN =
      Pattern.compile("(?i)[a-z_\"][\\w\"]*\\.[\\w\"]+|proctime\\(\\)");

  /**
   * Bound while a view is planned for its columns, since the view can read the catalog of columns.
   */
  private static final ScopedValue<Boolean> IS_DESCRIBING_VIEW = ScopedValue.newInstance();

  private final StatementScope scope;
  private final String sessionUserName;

  /** Null unless a stream is being planned. */
  private final @Nullable ReadListener readListener;

  private final Map<QualifiedName, io.crossdock.sql.Relation> internalScans = new HashMap<>();
  private final Map<QualifiedName, QualifiedName> tableNamesByScanName = new HashMap<>();
  private final Map<String, Rows> systemTables = new HashMap<>();
  private final Set<ViewBinding.Input> resolvedInputs = new LinkedHashSet<>();

  /** The view whose names this instance resolves, if any. */
  private final @Nullable BoundView boundView;

  private @Nullable PostgresCatalog postgresCatalog;
  private boolean hasUnversionedInput;
  private boolean hasComputedPath;
  private boolean hasCheckedMissingColumns;

  public CatalogResolver(StatementScope scope) {
    this(scope, scope.userName(), null, null);
  }

  /** See {@link StatementContext#createRelationResolver}. */
  CatalogResolver(StatementScope scope, ReadListener readListener) {
    this(scope, scope.userName(), readListener, null);
  }

  /** Within a view, the user of {@code scope} is the view's owner. */
  private CatalogResolver(
      StatementScope scope,
      String sessionUserName,
      @Nullable ReadListener readListener,
      @Nullable BoundView boundView) {
    this.readListener = readListener;
    this.boundView = boundView;
    this.scope = scope;
    this.sessionUserName = sessionUserName;
  }

  /**
   * Returns the SQL name by which generated queries read {@code scan}, without a privilege check.
   */
  public QualifiedName addInternalScan(io.crossdock.sql.Relation scan) {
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
    return listBoundInputs(name)
        .findFirst()
        .map(ViewBinding.Input::schemaName)
        .orElseGet(() -> scope.resolveSchema(name));
  }

  private Stream<ViewBinding.Input> listBoundInputs(QualifiedName name) {
    ViewBinding binding = boundView == null ? null : boundView.binding();
    return binding == null
        ? Stream.empty()
        : binding.inputs().stream().filter(input -> input.writtenName().equals(name));
  }

  /** Returns the stored relations that were resolved, without those within views. */
  public List<ViewBinding.Input> getResolvedInputs() {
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
      if (postgresCatalog == null) {
        postgresCatalog =
            new PostgresCatalog(scope.transaction(), scope.services().systemCatalog(), this);
      }
      return postgresCatalog.findRelation(name);
    }
    String schemaName = resolveSchema(name);
    if (!schemaName.equals(SystemCatalog.SCHEMA_NAME)) {
      return Relations.findRelation(scope.transaction(), schemaName, name.name())
          .map(relation -> {
            scope.getAccessControl().checkRelation(relation, Statement.Privilege.SELECT);
            if (readListener != null) {
              readListener.relations().accept(relation, Optional.empty());
            }
            return bindRelation(name, null, relation);
          })
          .or(() -> TableListing.findByName(name.name()).map(kind -> buildListing(name, kind)))
          .or(() -> findFunctionDefinition(name));
    }
    addUnversionedInput("the system table " + name.name());
    SystemCatalog catalog = scope.services().systemCatalog();
    return catalog
        .findColumns(name.name())
        .map(_ ->
            systemTables.computeIfAbsent(
                name.name(),
                new SystemTableReader(
                        catalog,
                        scope.services().history().getErrors(),
                        scope.services().context().log().getLocalSnapshot(),
                        sessionUserName)
                    ::readTable));
  }

  private Optional<Rows> findFunctionDefinition(QualifiedName name) {
    if (!name.name().endsWith(ObjectDefinitions.FUNCTION_SUFFIX)) {
      return Optional.empty();
    }
    addUnversionedInput("the definition of a function");
    String functionName =
        name.name().substring(0, name.name().lastIndexOf(ObjectDefinitions.FUNCTION_SUFFIX));
    return Optional.of(
        ObjectDefinitions.describeFunction(new QualifiedName(name.schema(), functionName), this));
  }

  private Rows buildListing(QualifiedName name, TableListing kind) {
    String tableName = name.name().substring(0, name.name().lastIndexOf(kind.getSuffix()));
    QualifiedName writtenName = new QualifiedName(name.schema(), tableName);
    Rows listing = kind.buildRows(getVersionedTable(writtenName), scope);
    resolvedInputs.add(
        new ViewBinding.Input(
            writtenName, resolveSchema(writtenName), List.of(), kind.getSuffix()));
    PlanEvaluator evaluator = scope.planEvaluator();
    if (evaluator != null
        && !new AccessControl(scope.transaction(), sessionUserName)
            .canSelect(
                Relations.getRelation(
                    scope.transaction(), resolveSchema(writtenName), tableName))) {
      evaluator.markHiddenRows();
    }
    return listing;
  }

  @Override
  public io.crossdock.sql.Relation resolveVersion(
      QualifiedName name, boolean isTimestamp, String expressionSql) {
    if (isTimestamp && boundView != null && boundView.ignoresTimestamps()) {
      return bindRelation(
          name,
          expressionSql,
          Relations.getRelation(scope.transaction(), resolveSchema(name), name.name()));
    }
    if (isTimestamp && ROW_TIME_PATTERN.matcher(expressionSql).matches()) {
      throw QueryException.createUnsupported(
          "a temporal join with FOR SYSTEM_TIME AS OF; use a plain join for the current rows, or a LATERAL subquery with ORDER BY and LIMIT 1");
    }
    TableVersions.Version version =
        new TableVersions(getVersionedTable(name), scope)
            .getByExpression(expressionSql, isTimestamp);
    return bindRelation(
        name,
        expressionSql,
        version.table().withMetadataLocation(version.point().metadataLocation()));
  }

  @Override
  public Optional<ResolvedFunction> findFunction(QualifiedName name) {
    return scope
        .findFunction(name)
        .map(function -> {
          hasUnversionedInput = true;
          scope.getAccessControl().checkSchema(function.schemaName(), Statement.Privilege.USAGE);
          if (readListener != null) {
            readListener.functions().accept(function);
          }
          return new ResolvedFunction(function.schemaName(), function.definition());
        });
  }

  @Override
  public boolean isStreaming() {
    return readListener != null;
  }

  @Override
  public Optional<Instant> findStatementTime() {
    hasUnversionedInput = true;
    return isStreaming() ? Optional.empty() : Optional.of(scope.statementTime());
  }

  @Override
  public Optional<Integer> findSessionId() {
    addUnversionedInput("pg_backend_pid");
    return SessionDirectory.findCurrentId();
  }

  @Override
  public IcebergTable loadTable(Relation table) {
    return scope.loadTable(table);
  }

  @Override
  public boolean canUseSchema(String schemaName) {
    return new AccessControl(scope.transaction(), sessionUserName)
        .hasSchemaPrivilege(schemaName, Statement.Privilege.USAGE);
  }

  @Override
  public boolean canSelect(Relation relation) {
    return new AccessControl(scope.transaction(), sessionUserName).canSelect(relation);
  }

  @Override
  public boolean hasOtherPrivileges() {
    return !isStreaming()
        && !new AccessControl(scope.transaction(), sessionUserName).canActAs(scope.userName());
  }

  /** A stream would keep the rows that the input has when it is planned. */
  private void addUnversionedInput(String description) {
    if (isStreaming()) {
      throw QueryException.createUnsupported(description + " in a materialized view or sink");
    }
    hasUnversionedInput = true;
  }

  private Relation getVersionedTable(QualifiedName name) {
    addUnversionedInput("the snapshots of a table");
    Relation table = Relations.getRelation(scope.transaction(), resolveSchema(name), name.name());
    scope.getAccessControl().checkRelation(table, Statement.Privilege.SELECT);
    return table;
  }

  @Override
  public boolean canReadDefinition(QualifiedName name) {
    return Relations.findRelation(scope.transaction(), scope.resolveSchema(name), name.name())
        .filter(new AccessControl(scope.transaction(), sessionUserName)::canReadDefinition)
        .isPresent();
  }

  /**
   * Returns {@code relation}. Within a view, it has the columns that it had at the view's creation,
   * in that order.
   */
  private io.crossdock.sql.Relation bindRelation(
      QualifiedName name, @Nullable String version, Relation relation) {
    if (relation.kind() != Relation.Kind.VIEW) {
      markHiddenScanUnless(access -> access.canSelect(relation));
    }
    List<String> currentNames =
        relation.kind() == Relation.Kind.VIEW
            ? requireNonNull(relation.viewColumnNames())
            : createScan(relation).columns().stream().map(TableColumn::name).toList();
    resolvedInputs.add(new ViewBinding.Input(name, resolveSchema(name), currentNames, version));
    List<String> boundNames =
        listBoundInputs(name)
            .filter(input -> Objects.equals(input.version(), version))
            .findFirst()
            .map(ViewBinding.Input::columnNames)
            .orElse(currentNames);
    Predicate<String> isPresent = Set.copyOf(currentNames)::contains;
    io.crossdock.sql.Relation converted =
        convertRelation(relation, boundNames.stream().filter(isPresent).toList());
    List<String> missingNames = boundNames.stream().filter(isPresent.negate()).toList();
    if (boundView == null || missingNames.isEmpty()) {
      return converted;
    } else if (boundView.missingColumnPolicy() == MissingColumnPolicy.PLACEHOLDER) {
      Scan placeholders =
          new Scan(
              new ScanSource.IcebergTable(relation.getQualifiedName(), ""),
              missingNames.stream().map(column -> TableColumn.of(column, DataType.TEXT)).toList());
      return new View(
          new ParsedQuery(
                  "SELECT * FROM %s, %s"
                      .formatted(addInternalScan(converted), addInternalScan(placeholders)))
              .addOperation(new ParsedQuery.SelectColumns(boundNames)),
          this);
    } else if (boundView.missingColumnPolicy() == MissingColumnPolicy.CHECK
        && !hasCheckedMissingColumns) {
      boundView.checkColumnsUnused(name, missingNames, scope);
      hasCheckedMissingColumns = true;
    }
    return converted;
  }

  /** Marks the plan if {@code canRead} rejects the session's user for an input of a view. */
  private void markHiddenScanUnless(Predicate<AccessControl> canRead) {
    PlanEvaluator evaluator = scope.planEvaluator();
    if (boundView != null
        && evaluator != null
        && !canRead.test(new AccessControl(scope.transaction(), sessionUserName))) {
      evaluator.markHiddenScans();
    }
  }

  private io.crossdock.sql.Relation convertRelation(Relation relation, List<String> columnNames) {
    if (relation.kind() == Relation.Kind.VIEW) {
      BoundView view = BoundView.of(relation, scope.transaction()).withColumnNames(columnNames);
      // The check of one view does not repeat those of its inner views, which would take
      // exponential time.
      return convertView(
          boundView == null || boundView.missingColumnPolicy() == MissingColumnPolicy.CHECK
              ? view
              : view.withPolicy(MissingColumnPolicy.OMIT));
    }
    Scan scan = createScan(relation);
    Map<String, TableColumn> columnsByName = Maps.uniqueIndex(scan.columns(), TableColumn::name);
    return new Scan(
        scan.source(),
        columnNames.stream().map(name -> requireNonNull(columnsByName.get(name))).toList());
  }

  private Scan createScan(Relation relation) {
    if (relation.kind() == Relation.Kind.SOURCE) {
      SourceDefinition source =
          scope.services().streams().getSourceDefinition(scope.transaction(), relation);
      return new Scan(
          new ScanSource.Kafka(source, hasOtherPrivileges()), convertFields(source.columns()));
    }
    return new Scan(
        new ScanSource.IcebergTable(
            relation.getQualifiedName(), requireNonNull(relation.metadataLocation())),
        scope.loadTable(relation).getColumns());
  }

  private @Nullable ReadListener createViewListener(Relation view) {
    return readListener == null ? null : readListener.enterView(view);
  }

  private View convertView(BoundView view) {
    hasUnversionedInput = true;
    return view.toPlannerView(createViewResolver(view));
  }

  CatalogResolver createViewResolver(BoundView view) {
    return new CatalogResolver(
        scope.enterView(view.relation()),
        sessionUserName,
        createViewListener(view.relation()),
        view);
  }

  @Override
  public io.crossdock.sql.Relation resolveFiles(
      String functionName, String pattern, Map<String, String> options) {
    scope.getAccessControl().checkSuperuser("call " + functionName);
    markHiddenScanUnless(access -> access.canActAs(null));
    hasUnversionedInput = true;
    Map<String, String> formatOptions = new LinkedHashMap<>(options);
    formatOptions.remove(FilenameColumn.NAME);
    return FilenameColumn.applyOption(
        createFileScan(functionName, pattern, formatOptions), options);
  }

  @Override
  public String evaluatePath(String expressionSql) {
    scope.getAccessControl().checkSuperuser("read server files");
    hasComputedPath = true;
    if (boundView != null) {
      checkNoComputedPath();
    }
    PlanNode plan =
        PlannedQuery.planQuery(
                new ParsedQuery("SELECT (%s)::text".formatted(expressionSql)), List.of(), scope)
            .logical()
            .root();
    if (!LocalEvaluator.canEvaluate(plan)) {
      throw QueryException.createUnsupported("a path that is not constant");
    }
    List<List<ScalarValue>> rows = LocalEvaluator.evaluateRows(plan, scope.getEvaluationContext());
    if (rows.size() != 1 || !(rows.getFirst().getFirst() instanceof ScalarValue.BytesValue path)) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "a path must be one value that is not NULL");
    }
    return path.toString();
  }

  /** In a view, the reader's settings could select a file that the view's owner reads for it. */
  public void checkNoComputedPath() {
    if (hasComputedPath) {
      throw QueryException.createUnsupported("a computed path in a view");
    }
  }

  private Scan createFileScan(String functionName, String pattern, Map<String, String> options) {
    if (!functionName.equals("read_parquet")) {
      return resolveTextFiles(
          functionName.equals("read_csv") ? TextFormat.Kind.CSV : TextFormat.Kind.JSON,
          pattern,
          options);
    } else if (!options.isEmpty()) {
      throw QueryException.createUnsupported("an option of read_parquet other than filename");
    }
    return new Scan(
        new ScanSource.ParquetFiles(pattern),
        scope.fileListings().openParquetFiles(pattern).getColumns());
  }

  @Override
  public io.crossdock.sql.Relation resolveForeignTable(ForeignName name) {
    addUnversionedInput("a table of another catalog");
    markHiddenScanUnless(access -> access.hasForeignPrivilege(name, Statement.Privilege.SELECT));
    return scope
        .getForeignCatalogs()
        .resolveRelation(name, scope.transaction(), scope.getAccessControl());
  }

  private Scan resolveTextFiles(TextFormat.Kind kind, String pattern, Map<String, String> options) {
    try {
      return TextFilePlanner.resolveFiles(kind, pattern, options, hasOtherPrivileges(), scope);
    } catch (QueryException e) {
      throw hasOtherPrivileges() ? e.redactMessage() : e;
    }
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
    Relation relation =
        Relations.getRelation(scope.transaction(), scope.resolveSchema(name), name.name());
    if (relation.kind() != Relation.Kind.VIEW) {
      try {
        return createScan(relation).columns();
      } catch (QueryException e) {
        if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
          throw e;
        }
        // The table was dropped after this transaction's snapshot, and its files were released.
        return List.of();
      }
    }
    View view = convertView(BoundView.of(relation, scope.transaction()));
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
      case "current_schemas" ->
          Optional.of(
              ValueText.format(
                  DataType.ofArray(DataType.TEXT),
                  new ScalarValue.ListValue(
                      scope.listCurrentSchemas().<ScalarValue>map(ScalarValue::ofText).toList()),
                  ZoneOffset.UTC));
      case "current_database" -> Optional.of(QualifiedName.DATABASE_NAME);
      default -> scope.settings().findValue(name);
    };
  }
}
