package io.crossdock.sql.validation;

import com.google.common.collect.Sets;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.syntax.AliasedJoin;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.ExtendedJoin;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.syntax.TableReference;
import io.crossdock.sql.validation.QueryAnalyzer.ResolvedRelation;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.runtime.CalciteException;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.AggregatingSelectScope;
import org.apache.calcite.sql.validate.ListScope;
import org.apache.calcite.sql.validate.SelectNamespace;
import org.apache.calcite.sql.validate.SelectScope;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorTable;
import org.jspecify.annotations.Nullable;

/**
 * Calcite's validator with PostgreSQL's name rules. Once the FROM clause of a select is valid,
 * {@link SelectResolver} rewrites its other clauses so that each name is fully qualified. Calcite's
 * own expansion and type inference are therefore turned off.
 */
final class QueryValidator extends SqlValidatorImpl {
  private static final Config CONFIG =
      Config.DEFAULT
          .withTypeCoercionEnabled(false)
          .withCallRewrite(false)
          .withColumnReferenceExpansion(false);

  private final IdentityHashMap<SqlValidatorNamespace, String> aliases = new IdentityHashMap<>();
  private final FromColumns fromColumns = new FromColumns(this);

  private final OuterAggregates outerAggregates = new OuterAggregates();
  private final Set<SqlValidatorNamespace> markedItems = Sets.newIdentityHashSet();
  private final Set<SqlValidatorNamespace> hiddenItems = Sets.newIdentityHashSet();

  /** The items on the left of the joins whose right input is being validated. */
  private List<SqlValidatorNamespace> precedingItems = new ArrayList<>();

  /** The FROM item of each {@link Construct.OuterColumn} so far. */
  private final List<SqlValidatorNamespace> outerReferences = new ArrayList<>();

  private final CatalogReader catalog;
  private final Function<String, ResolvedRelation> relationLoader;
  private final UnaryOperator<QualifiedName> nameQualifier;
  private final FunctionExpander functionExpander;
  private final Function<RelNode, DataType> typeDeriver;

  /** {@code typeDeriver} returns the type of a query's only column. */
  QueryValidator(
      CatalogReader catalog,
      Function<String, ResolvedRelation> relationLoader,
      UnaryOperator<QualifiedName> nameQualifier,
      FunctionExpander functionExpander,
      Function<RelNode, DataType> typeDeriver) {
    super(SqlStdOperatorTable.instance(), catalog, RowTypes.TYPE_FACTORY, CONFIG);
    this.catalog = catalog;
    this.relationLoader = relationLoader;
    this.nameQualifier = nameQualifier;
    this.functionExpander = functionExpander;
    this.typeDeriver = typeDeriver;
  }

  AlgebraConverter createConverter() {
    return new AlgebraConverter(this, catalog, relationLoader);
  }

  /** Returns the type of a resolved expression over the validated FROM clause of {@code select}. */
  DataType deriveValueType(SqlSelect select, SqlNode expression) {
    return typeDeriver.apply(createConverter().convertValue(select, expression));
  }

  /** Returns the namespace of a FROM item other than a join. */
  SqlValidatorNamespace getItemNamespace(SqlNode item) {
    SqlNode node = SqlUtil.stripAs(item);
    return Objects.requireNonNull(
        getNamespace(node.getKind() == SqlKind.LATERAL ? ((SqlCall) node).operand(0) : node));
  }

  FunctionExpander getFunctionExpander() {
    return functionExpander;
  }

  OuterAggregates getOuterAggregates() {
    return outerAggregates;
  }

  /** Returns a list that grows with each reference to an enclosing query's FROM item. */
  List<SqlValidatorNamespace> getOuterReferences() {
    return outerReferences;
  }

  /** See {@link AlgebraNodes.FromItem#hasRowMarker}. */
  void addRowMarker(SqlValidatorNamespace item) {
    markedItems.add(item);
  }

  boolean hasRowMarker(SqlValidatorNamespace item) {
    return markedItems.contains(item);
  }

  /** Returns the alias of a validated FROM item. */
  String getAlias(SqlValidatorNamespace item) {
    return Objects.requireNonNull(aliases.get(item));
  }

  /** Returns whether a FROM item is the relation {@code name} of the catalog. */
  boolean isRelation(SqlValidatorNamespace item, QualifiedName name) {
    return switch (findReference(item)) {
      case TableReference.Named(QualifiedName writtenName) ->
          nameQualifier.apply(writtenName).equals(name);
      case TableReference.Foreign(ForeignName writtenName) ->
          new QualifiedName(writtenName.schema(), writtenName.name()).equals(name);
      case null, default -> false;
    };
  }

  static @Nullable TableReference findReference(SqlValidatorNamespace item) {
    SqlValidatorTable table = item.getTable();
    return table == null
        ? null
        : TableReference.parseIdentifier(table.getQualifiedName().getLast());
  }

  /** Calcite adds each FROM item to the scope of every join above it. */
  @Override
  protected void registerNamespace(
      @Nullable SqlValidatorScope usingScope,
      @Nullable String alias,
      SqlValidatorNamespace namespace,
      boolean forceNullable) {
    PlanningGuard.checkLimitsNow();
    super.registerNamespace(usingScope, alias, namespace, forceNullable);
  }

  @Override
  protected void validateFrom(SqlNode item, RelDataType targetRowType, SqlValidatorScope scope) {
    if (SqlUtil.stripAs(item) instanceof SqlCall call && call.getKind() == SqlKind.LATERAL) {
      exposePrecedingItems(call.operand(0));
    }
    super.validateFrom(item, targetRowType, scope);
    PlanningGuard.checkLimitsNow();
    if (item.getKind() == SqlKind.AS) {
      aliases.put(getItemNamespace(item), SyntaxNodes.getAlias(item));
    }
  }

  /** Calcite shows a lateral query only the left input of its own join. */
  private void exposePrecedingItems(SqlNode query) {
    ListScope lateralScope = findLateralScope(query);
    for (SqlValidatorNamespace item : precedingItems.reversed()) {
      if (lateralScope.getChildren().stream()
          .map(this::getAlias)
          .noneMatch(getAlias(item)::equals)) {
        lateralScope.addChild(item, getAlias(item), /* nullable= */ true);
      }
    }
  }

  /** Returns the scope between a lateral query and the queries that enclose its FROM clause. */
  private ListScope findLateralScope(SqlNode query) {
    return switch (query) {
      case SqlSelect select ->
          (ListScope) Objects.requireNonNull(getRawSelectScope(select)).getParent();
      case SqlWith with -> findLateralScope(((SqlWithItem) with.withList.getFirst()).query);
      default -> findLateralScope(((SqlCall) query).operand(0));
    };
  }

  /**
   * Calcite checks the operands of a set operation against an enclosing GROUP BY, whose keys it
   * then retains before {@link SelectResolver} has resolved them.
   */
  @Override
  public void validateQuery(SqlNode query, SqlValidatorScope scope, RelDataType targetRowType) {
    if (query.isA(SqlKind.SET_QUERY)
        && scopes.get(query) instanceof AggregatingSelectScope grouped) {
      scopes.put(query, grouped.getParent());
    }
    super.validateQuery(query, scope, targetRowType);
  }

  @Override
  protected void validateSelect(SqlSelect select, RelDataType targetRowType) {
    List<SqlValidatorNamespace> enclosingItems = precedingItems;
    if (!(select instanceof AliasedJoin)) {
      precedingItems = new ArrayList<>();
    }
    super.validateSelect(select, targetRowType);
    precedingItems = enclosingItems;
  }

  private void collectItems(SqlNode from, Collection<SqlValidatorNamespace> items) {
    if (from instanceof SqlJoin join) {
      collectItems(join.getLeft(), items);
      collectItems(join.getRight(), items);
    } else {
      items.add(getItemNamespace(from));
    }
  }

  @Override
  protected void validateJoin(SqlJoin join, SqlValidatorScope scope) {
    SqlValidatorScope joinScope = getJoinScope(join);
    validateFrom(join.getLeft(), unknownType, joinScope);
    int enclosingCount = precedingItems.size();
    if (join.getRight() instanceof SqlJoin
        || SqlUtil.stripAs(join.getRight()) instanceof AliasedJoin) {
      collectItems(join.getLeft(), precedingItems);
    }
    validateFrom(join.getRight(), unknownType, joinScope);
    precedingItems.subList(enclosingCount, precedingItems.size()).clear();
    SqlNode condition = join.getCondition();
    if (join.isNatural() || join.getConditionType() == JoinConditionType.USING) {
      condition = fromColumns.mergeColumns(join);
    } else if (condition != null) {
      List<SqlValidatorNamespace> earlierItems = listItemsBeforeComma(join);
      hiddenItems.addAll(earlierItems);
      condition =
          new NameResolver(this, fromColumns, joinScope, Map.of()).resolveExpression(condition);
      earlierItems.forEach(hiddenItems::remove);
      SelectResolver.refuseAggregates(condition, "JOIN conditions");
    }
    if (join instanceof ExtendedJoin extended) {
      condition = SyntaxNodes.createCall(extended.getJoinKind(), Objects.requireNonNull(condition));
    }
    if (!ExtendedJoin.hasRightColumns(join)) {
      collectItems(join.getRight(), hiddenItems);
    }
    if (condition != null) {
      join.setOperand(1, SqlLiteral.createBoolean(false, SqlParserPos.ZERO));
      join.setOperand(4, JoinConditionType.ON.symbol(SqlParserPos.ZERO));
      join.setOperand(5, condition);
    }
  }

  /**
   * The parser turns {@code a, b JOIN LATERAL c} into {@code (a, b) JOIN LATERAL c}. Returns the
   * items of {@code a}, which the join condition must not see.
   */
  private List<SqlValidatorNamespace> listItemsBeforeComma(SqlJoin join) {
    for (SqlNode item = join.getLeft(); item instanceof SqlJoin left; item = left.getLeft()) {
      if (left.getJoinType() == JoinType.COMMA) {
        return fromColumns.getColumns(left.getLeft()).stream()
            .flatMap(column -> column.sources().stream())
            .toList();
      }
    }
    return List.of();
  }

  /**
   * Returns false for a FROM item that the join condition being resolved must not see, and for the
   * right input of a semi or anti join after its condition.
   */
  boolean isVisible(SqlValidatorNamespace item) {
    return !hiddenItems.contains(item);
  }

  /** This is the first step after the FROM clause. */
  @Override
  protected void validateWhereClause(SqlSelect select) {
    new SelectResolver(this, fromColumns, select).resolveClauses();
  }

  @Override
  protected RelDataType validateSelectList(
      SqlNodeList items, SqlSelect select, RelDataType targetRowType) {
    SelectScope rawScope = Objects.requireNonNull(getRawSelectScope(select));
    rawScope.setExpandedSelectList(select.getSelectList());
    List<String> columnNames = new ArrayList<>();
    for (SqlNode item : select.getSelectList()) {
      validateGrouping(select, SqlUtil.stripAs(item));
      columnNames.add(SyntaxNodes.getAlias(item));
    }
    return RowTypes.createRowType(columnNames);
  }

  @Override
  protected void validateHavingClause(SqlSelect select) {
    validateGrouping(select, select.getHaving());
    validateGrouping(select, select.getQualify());
  }

  @Override
  protected void validateOrderList(SqlSelect select) {
    for (SqlNode item : Objects.requireNonNullElse(select.getOrderList(), SqlNodeList.EMPTY)) {
      validateGrouping(select, SyntaxNodes.getSortKey(item));
    }
  }

  private void validateGrouping(SqlSelect select, @Nullable SqlNode expression) {
    if (expression == null) {
      return;
    }
    // The scope was chosen before aggregates moved to enclosing queries.
    if (getSelectScope(select) instanceof AggregatingSelectScope scope && isAggregate(select)) {
      try {
        scope.checkAggregateExpr(expression, true);
      } catch (CalciteException error) {
        // The arguments of an unknown aggregate function look like ungrouped columns.
        validateFunctions(select, expression);
        throw QueryAnalyzer.translateError(SqlState.GROUPING_ERROR, error);
      }
    } else if (SyntaxNodes.containsConstruct(expression, Construct.Aggregate.class::isInstance)) {
      throw QueryException.createUnsupported(
          "aggregates that occur only in DISTINCT ON, WINDOW or subqueries");
    }
  }

  /** Throws 42883 if {@code expression} calls an undefined function outside its aggregates. */
  private void validateFunctions(SqlSelect select, SqlNode expression) {
    if (!(expression instanceof ConstructCall call)) {
      return;
    }
    if (SyntaxNodes.containsConstruct(
            call,
            construct ->
                construct instanceof Construct.Aggregate || construct == Construct.Form.QUERY)
        || !(call.getConstruct() instanceof Construct.Function
            || call.getConstruct() instanceof Construct.WindowFunction)) {
      call.getOperandList().forEach(operand -> validateFunctions(select, operand));
      return;
    }
    try {
      deriveValueType(select, call);
    } catch (QueryException error) {
      if (error.getSqlState() == SqlState.UNDEFINED_FUNCTION) {
        throw error;
      }
    }
  }

  @Override
  public RelDataType deriveType(SqlValidatorScope scope, SqlNode node) {
    boolean isValue =
        node instanceof ConstructCall || (node instanceof SqlIdentifier name && !name.isSimple());
    return isValue ? RowTypes.VALUE_TYPE : super.deriveType(scope, node);
  }

  @Override
  public SqlNode expand(SqlNode expression, SqlValidatorScope scope) {
    return expression;
  }

  @Override
  public SqlNode expandOrderExpr(SqlSelect select, SqlNode expression) {
    return expression;
  }

  @Override
  public SqlNodeList expandStar(
      SqlNodeList items, SqlSelect select, boolean includesSystemVariables) {
    return items;
  }

  @Override
  public @Nullable SqlCall makeNullaryCall(SqlIdentifier name) {
    return null;
  }

  @Override
  protected void validateGroupClause(SqlSelect select) {}

  @Override
  protected void validateWindowClause(SqlSelect select) {}

  @Override
  protected void validateQualifyClause(SqlSelect select) {}

  @Override
  protected void validateMustFilterRequirements(SqlSelect select, SelectNamespace namespace) {}
}
