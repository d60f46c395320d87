package io.crossdock.sql.validation;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.MissingComputedPathException;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.parser.TextParser;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.RowChange;
import io.crossdock.sql.syntax.TableReference;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.runtime.CalciteException;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Analyzes one query and the views that it uses. Each name is resolved once. */
public final class QueryAnalyzer {
  private static final int MAX_VIEW_DEPTH = 32;

  /**
   * A resolved table reference.
   *
   * @param viewQuery the definition of a {@link Relation.View}
   */
  public record ResolvedRelation(
      Relation relation, List<String> columnNames, @Nullable AnalyzedQuery viewQuery) {}

  private final RelationResolver resolver;
  private final Map<String, ResolvedRelation> relations = new HashMap<>();

  private final Function<RelNode, DataType> typeDeriver;
  private final int viewDepth;
  private boolean hasOtherInput;

  /** {@code typeDeriver} returns the type of a query's only column, which {@code (row).*} needs. */
  public QueryAnalyzer(RelationResolver resolver, Function<RelNode, DataType> typeDeriver) {
    this(resolver, typeDeriver, 0);
  }

  private QueryAnalyzer(
      RelationResolver resolver, Function<RelNode, DataType> typeDeriver, int viewDepth) {
    this.typeDeriver = typeDeriver;
    this.resolver = resolver;
    this.viewDepth = viewDepth;
  }

  public AnalyzedQuery analyzeQuery(ParsedQuery parsed) {
    return analyzeTree(TextParser.parseQuery(parsed));
  }

  /** {@code target} is the statement's table, with its schema. */
  public AnalyzedRowChange analyzeRowChange(String sql, QualifiedName target) {
    RowChange change = TextParser.parseRowChange(sql);
    RelNode root = analyzeTree(change.createScopeQuery(target)).root();
    return new AnalyzedRowChange(change, root);
  }

  /** Returns the scans that names resolved to, if the analysis has depended on nothing else. */
  public Optional<Map<QualifiedName, Relation>> findOnlyInputs() {
    Map<QualifiedName, Relation> scans = new HashMap<>();
    relations.forEach((identifier, resolved) -> {
      if (TableReference.parseIdentifier(identifier)
              instanceof TableReference.Named(QualifiedName name)
          && resolved.relation() instanceof Relation.Scan) {
        scans.put(name, resolved.relation());
      }
    });
    return hasOtherInput || scans.size() < relations.size() ? Optional.empty() : Optional.of(scans);
  }

  private QualifiedName qualifyName(QualifiedName name) {
    hasOtherInput = true;
    return resolver.qualifyName(name);
  }

  private Optional<RelationResolver.ResolvedFunction> findFunction(QualifiedName name) {
    hasOtherInput = true;
    return resolver.findFunction(name);
  }

  private DataType deriveType(RelNode query) {
    hasOtherInput = true;
    return typeDeriver.apply(query);
  }

  private AnalyzedQuery analyzeTree(SqlNode tree) {
    try {
      CatalogReader catalog =
          new CatalogReader(identifier -> resolveRelation(identifier).columnNames());
      QueryValidator validator =
          new QueryValidator(
              catalog,
              this::resolveRelation,
              this::qualifyName,
              new FunctionExpander(this::findFunction),
              this::deriveType);
      SqlNode query = validator.validate(tree);
      RelNode root = validator.createConverter().convertToAlgebra(query);
      List<String> columnNames = RowTypes.getColumnNames(validator.getValidatedNodeType(query));
      if (columnNames.contains(Queries.PLACEHOLDER_COLUMN)) {
        throw QueryException.createUnsupported("a result without columns");
      }
      return new AnalyzedQuery(root, columnNames);
    } catch (CalciteException error) {
      // Calcite's errors have no codes, and it raises few of them with this package's rules in
      // place.
      throw translateError(
          String.valueOf(error.getMessage()).contains("Duplicate relation name")
              ? SqlState.DUPLICATE_ALIAS
              : SqlState.SYNTAX_ERROR,
          error);
    }
  }

  private ResolvedRelation resolveRelation(String identifier) {
    ResolvedRelation resolved = relations.get(identifier);
    if (resolved == null) {
      TableReference reference = TableReference.parseIdentifier(identifier);
      Relation relation =
          switch (reference) {
            case TableReference.Named(QualifiedName name) ->
                resolver
                    .findRelation(name)
                    .orElseThrow(() ->
                        new QueryException(
                            SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
            case TableReference.Foreign(ForeignName name) -> resolver.resolveForeignTable(name);
            case TableReference.Version version ->
                resolver.resolveVersion(
                    version.name(), version.isTimestamp(), version.expressionSql());
            case TableReference.Files files -> resolveFiles(files);
          };
      resolved =
          switch (relation) {
            case Relation.Scan scan ->
                new ResolvedRelation(
                    relation, scan.columns().stream().map(TableColumn::name).toList(), null);
            case Relation.Rows rows ->
                new ResolvedRelation(
                    relation, rows.fields().stream().map(DataType.Field::name).toList(), null);
            case Relation.View view -> analyzeView(identifier, view);
          };
      relations.put(identifier, resolved);
    }
    return resolved;
  }

  private Relation resolveFiles(TableReference.Files files) {
    String pattern = files.isComputed() ? resolver.evaluatePath(files.pattern()) : files.pattern();
    try {
      return resolver.resolveFiles(files.functionName(), pattern, files.options());
    } catch (QueryException failure) {
      throw files.isComputed() && failure.getSqlState() == SqlState.UNDEFINED_FILE
          ? new MissingComputedPathException(failure)
          : failure;
    }
  }

  private ResolvedRelation analyzeView(String identifier, Relation.View view) {
    if (viewDepth == MAX_VIEW_DEPTH) {
      throw new QueryException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "view \"%s\" is recursive or nested more than %d levels deep"
              .formatted(identifier.replace('\0', '.'), MAX_VIEW_DEPTH));
    }
    AnalyzedQuery query =
        new QueryAnalyzer(view.resolver(), typeDeriver, viewDepth + 1)
            .analyzeTree(TextParser.parseQuery(view.query()));
    return new ResolvedRelation(view, query.columnNames(), query);
  }

  static QueryException translateError(SqlState state, CalciteException error) {
    String message =
        String.valueOf(Objects.requireNonNullElse(error.getCause(), error).getMessage());

    return new QueryException(state, message.replace('\0', ' '), error);
  }
}
