package io.crossdock.sql.validation;

import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.WindowSpecification;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.ScalarFunctionQuery;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.syntax.TableReference;
import io.crossdock.sql.validation.FromColumns.VisibleColumn;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.validate.DelegatingScope;
import org.apache.calcite.sql.validate.ListScope;
import org.apache.calcite.sql.validate.SqlNameMatcher;
import org.apache.calcite.sql.validate.SqlNameMatchers;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorScope.Resolve;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names in the expressions of one scope, and validates their subqueries. A column of
 * the scope becomes {@code alias.field}, and any other a {@link Construct.OuterColumn}, so Calcite
 * never sees a correlation.
 */
final class NameResolver {
  private static final SqlNameMatcher NAME_MATCHER = SqlNameMatchers.withCaseSensitive(true);

  private final QueryValidator validator;
  private final FromColumns fromColumns;
  private final SqlValidatorScope scope;
  private final Map<String, ConstructCall> windows;
  private Function<String, @Nullable SqlNode> outputFinder = _ -> null;

  NameResolver(
      QueryValidator validator,
      FromColumns fromColumns,
      SqlValidatorScope scope,
      Map<String, ConstructCall> windows) {
    this.validator = validator;
    this.fromColumns = fromColumns;
    this.scope = scope;
    this.windows = windows;
  }

  /** Lets a name that is no input column mean an output column, as TPC-DS requires in ORDER BY. */
  void setOutputFinder(Function<String, @Nullable SqlNode> outputFinder) {
    this.outputFinder = outputFinder;
  }

  SqlNode resolveExpression(SqlNode expression) {
    PlanningGuard.checkLimits();
    if (expression instanceof ConstructCall namedCall
        && namedCall.getConstruct() instanceof Construct.Named(String castName)
        && SyntaxNodes.findConstruct(namedCall.operand(0)) instanceof Construct.Cast cast
        && cast.type().name().equals(castName)) {
      // date(x) differs from x::date only in its column name, and must match it as a key.
      return resolveExpression(namedCall.operand(0));
    }
    if (expression instanceof SqlIdentifier identifier) {
      return resolveIdentifier(identifier);
    }
    ConstructCall call = (ConstructCall) expression;
    Construct construct = call.getConstruct();
    if (construct == Construct.Form.QUERY) {
      validator.validateQuery(call.operand(0), scope, validator.getUnknownType());
      return call;
    } else if (construct == Construct.Form.COLLATE) {
      return resolveExpression(call.operand(0));
    } else if (call.operandCount() == 0 && !(construct instanceof WindowSpecification)) {
      return construct instanceof Construct.QualifiedFunction
              || (construct instanceof Construct.Function && !construct.isVolatile())
          ? validator.getFunctionExpander().createCall(construct, List.of())
          : call;
    }
    int firstAggregateId = validator.getOuterAggregates().getNextId();
    int firstReferenceIndex = validator.getOuterReferences().size();
    List<SqlNode> operands = new ArrayList<>();
    for (SqlNode operand : call.getOperandList()) {
      if (construct instanceof Construct.Row
          && operand instanceof SqlIdentifier star
          && star.isStar()) {
        expandStar(star).forEach(column -> operands.add(column.expression()));
      } else if (construct instanceof WindowSpecification
          && SyntaxNodes.containsConstruct(operand, Construct::isVolatile)) {
        // All calls over a named window have the same partitions and order.
        operands.add(SyntaxNodes.createCall(Construct.Form.SHARED, resolveExpression(operand)));
      } else {
        operands.add(resolveExpression(operand));
      }
    }
    if (construct instanceof Construct.Row && operands.size() != call.operandCount()) {
      return SyntaxNodes.createRow(operands);
    }
    if (construct instanceof Construct.Aggregate || construct instanceof Construct.WindowFunction) {
      validateOperands(construct, operands);
    }
    if (construct instanceof Construct.Aggregate) {
      List<SqlValidatorNamespace> references = validator.getOuterReferences();
      List<SqlValidatorNamespace> items =
          references.subList(firstReferenceIndex, references.size());
      ConstructCall aggregate = SyntaxNodes.createCall(construct, operands);
      // The references include those of subqueries, to which a local item is an outer one.
      return items.stream().noneMatch(this::isLocalItem) && items.stream().anyMatch(this::isInScope)
          ? validator.getOuterAggregates().extractIfOuter(aggregate)
          : aggregate;
    } else if (!operands.isEmpty()
        && SyntaxNodes.findConstruct(operands.getLast()) == Construct.Form.QUERY) {
      SqlNode query = ((ConstructCall) operands.getLast()).operand(0);
      if (construct != Construct.Form.EXISTS
          && RowTypes.getColumnNames(validator.getValidatedNodeType(query))
              .contains(Queries.PLACEHOLDER_COLUMN)) {
        throw new QueryException(SqlState.SYNTAX_ERROR, "subquery has too few columns");
      }
      return validator
          .getOuterAggregates()
          .bindAggregates(SyntaxNodes.createCall(construct, operands), firstAggregateId, this);
    }
    return construct instanceof WindowSpecification window && window.baseName() != null
        ? extendWindow(window, operands)
        : validator.getFunctionExpander().createCall(construct, operands);
  }

  /** Returns the columns of the FROM item that qualifies {@code star}. */
  List<VisibleColumn> expandStar(SqlIdentifier star) {
    return getColumns(getQualifier(star.names, star.names.size() - 1));
  }

  /** Returns the one or two names that precede {@code columnIndex}. */
  private static QualifiedName getQualifier(List<String> names, int columnIndex) {
    return new QualifiedName(
        columnIndex > 1 ? names.get(columnIndex - 2) : null, names.get(columnIndex - 1));
  }

  private List<VisibleColumn> getColumns(QualifiedName qualifier) {
    Resolve item = findItem(scope, qualifier);
    if (item == null) {
      throw createMissingItemError(qualifier);
    }
    List<String> names = RowTypes.getColumnNames(item.namespace.getRowType());
    return IntStream.range(0, names.size())
        .mapToObj(i ->
            new VisibleColumn(
                names.get(i), createReference(item.namespace, i), Set.of(item.namespace)))
        .filter(column -> !column.isPlaceholder())
        .toList();
  }

  boolean isLocalColumn(String name) {
    return findItemsWithColumn(name).stream().anyMatch(this::isLocalItem);
  }

  private SqlNode resolveIdentifier(SqlIdentifier identifier) {
    List<String> names = identifier.names;
    if (identifier.isStar()) {
      return createWholeRow(getQualifier(names, names.size() - 1));
    }
    // The qualifier is a FROM item, a schema and a FROM item, or absent. Field names can follow.
    for (int columnIndex = 1; columnIndex < Math.min(names.size(), 3); columnIndex++) {
      SqlNode column = findColumn(getQualifier(names, columnIndex), names.get(columnIndex));
      if (column != null) {
        return accessFields(column, names.subList(columnIndex + 1, names.size()));
      }
    }
    SqlNode foreignColumn = names.size() > 3 ? findForeignColumn(names) : null;
    if (foreignColumn != null) {
      return accessFields(foreignColumn, names.subList(4, names.size()));
    }
    String name = names.getFirst();
    SqlNode column = findUnqualifiedColumn(name);
    if (column != null) {
      return accessFields(column, names.subList(1, names.size()));
    }
    QualifiedName itemName = new QualifiedName(null, name);
    boolean isItemName = findItem(scope, itemName) != null;
    if (isItemName && identifier.isSimple()) {
      return createWholeRow(itemName);
    }
    SqlNode output = identifier.isSimple() ? outputFinder.apply(name) : null;
    if (output != null) {
      return output;
    }
    throw isItemName || identifier.isSimple()
        ? new QueryException(
            SqlState.UNDEFINED_COLUMN, "column \"" + String.join(".", names) + "\" does not exist")
        : createMissingItemError(getQualifier(names, names.size() - 1));
  }

  private @Nullable SqlNode findUnqualifiedColumn(String name) {
    Set<SqlValidatorNamespace> items = findItemsWithColumn(name);
    if (items.size() <= 1) {
      return items.isEmpty() ? null : findColumn(items.iterator().next(), name);
    }
    SqlNode merged = fromColumns.findMergedColumn(name, items);
    if (merged == null) {
      throw RowTypes.createAmbiguityError(name);
    }
    return resolveMergedColumn(merged, items);
  }

  /** Resolves the aliases in a merged column among {@code items}, which inner items can hide. */
  private SqlNode resolveMergedColumn(SqlNode merged, Set<SqlValidatorNamespace> items) {
    if (merged instanceof ConstructCall call) {
      return SyntaxNodes.createCall(
          call.getConstruct(),
          call.getOperandList().stream()
              .map(operand -> resolveMergedColumn(operand, items))
              .toList());
    }
    List<String> names = ((SqlIdentifier) merged).names;
    SqlValidatorNamespace source =
        items.stream()
            .filter(item -> validator.getAlias(item).equals(names.getFirst()))
            .findFirst()
            .orElseThrow();
    return Objects.requireNonNull(findColumn(source, names.getLast()));
  }

  /** Returns the FROM items that have the column, in the innermost scope that has any. */
  private Set<SqlValidatorNamespace> findItemsWithColumn(String columnName) {
    Set<SqlValidatorNamespace> items = new HashSet<>();
    for (SqlValidatorScope level = scope;
        items.isEmpty() && level instanceof DelegatingScope inner;
        level = inner.getParent()) {
      for (SqlValidatorNamespace item :
          level instanceof ListScope list ? list.getChildren() : List.<SqlValidatorNamespace>of()) {
        if (validator.isVisible(item) && RowTypes.findColumn(item.getRowType(), columnName) >= 0) {
          items.add(item);
        }
      }
    }
    return items;
  }

  private boolean isInScope(SqlValidatorNamespace item) {
    for (SqlValidatorScope level = scope;
        level instanceof DelegatingScope inner;
        level = inner.getParent()) {
      if (level instanceof ListScope list && list.getChildren().contains(item)) {
        return true;
      }
    }
    return false;
  }

  boolean isLocalItem(SqlValidatorNamespace item) {
    return scope instanceof ListScope list && list.getChildren().contains(item);
  }

  /** {@code names} start with a catalog, a schema, a table and a column. */
  private @Nullable SqlNode findForeignColumn(List<String> names) {
    Resolve item = findItem(scope, getQualifier(names, 3));
    return item != null
            && QueryValidator.findReference(item.namespace)
                instanceof TableReference.Foreign foreign
            && foreign.name().catalog().equals(names.getFirst())
        ? findColumn(item.namespace, names.get(3))
        : null;
  }

  /**
   * The innermost item that {@code qualifier} names hides the others, even if it lacks the column.
   */
  private @Nullable SqlNode findColumn(QualifiedName qualifier, String name) {
    Resolve item = findItem(scope, qualifier);
    return item == null ? null : findColumn(item.namespace, name);
  }

  private @Nullable SqlNode findColumn(SqlValidatorNamespace item, String name) {
    int index = RowTypes.findColumn(item.getRowType(), name);
    return index < 0 ? null : createReference(item, index);
  }

  /** A qualifier with a schema skips the items that only have the same alias. */
  private @Nullable Resolve findItem(SqlValidatorScope startScope, QualifiedName qualifier) {
    SqlValidatorScope.ResolvedImpl resolved = new SqlValidatorScope.ResolvedImpl();
    startScope.resolve(List.of(qualifier.name()), NAME_MATCHER, false, resolved);
    if (resolved.count() == 0) {
      return null;
    }
    Resolve item = resolved.only();
    return validator.isVisible(item.namespace)
            && (qualifier.schema() == null || validator.isRelation(item.namespace, qualifier))
        ? item
        : findOuterItem(item, qualifier);
  }

  private @Nullable Resolve findOuterItem(Resolve item, QualifiedName qualifier) {
    return findItem(((DelegatingScope) Objects.requireNonNull(item.scope)).getParent(), qualifier);
  }

  SqlNode createReference(SqlValidatorNamespace item, int index) {
    if (isLocalItem(item)) {
      return SyntaxNodes.createIdentifier(
          validator.getAlias(item), item.getRowType().getFieldList().get(index).getName());
    }
    validator.getOuterReferences().add(item);
    return SyntaxNodes.createCall(new Construct.OuterColumn(item, index));
  }

  private SqlNode createWholeRow(QualifiedName qualifier) {
    List<VisibleColumn> columns = getColumns(qualifier);
    Resolve item = Objects.requireNonNull(findItem(scope, qualifier));
    if (item.namespace.getNode() instanceof ScalarFunctionQuery) {
      return columns.getFirst().expression();
    }
    SqlNode row =
        SyntaxNodes.createCall(
            new Construct.Row(columns.stream().map(VisibleColumn::name).toList(), true),
            columns.stream().map(VisibleColumn::expression).toList());
    if (!item.rowType().isNullable()) {
      return row;
    }
    // The columns do not show whether an outer join supplied a missing row or a row of NULLs.
    validator.addRowMarker(item.namespace);
    return SyntaxNodes.createCall(
        Construct.Form.CASE,
        SyntaxNodes.createCall(new Construct.OuterColumn(item.namespace, columns.size())),
        row,
        SyntaxNodes.createNull());
  }

  private static SqlNode accessFields(SqlNode row, List<String> fieldNames) {
    for (String name : fieldNames) {
      row = SyntaxNodes.createCall(new Construct.Field(name), row);
    }
    return row;
  }

  private SqlNode extendWindow(WindowSpecification window, List<SqlNode> operands) {
    ConstructCall baseCall = windows.get(window.baseName());
    if (baseCall == null) {
      throw new QueryException(
          SqlState.UNDEFINED_OBJECT, "window \"" + window.baseName() + "\" does not exist");
    } else if (operands.isEmpty() && window.frame() == null) {
      return baseCall;
    }
    WindowSpecification base = (WindowSpecification) baseCall.getConstruct();
    if (window.partitionKeyCount() > 0
        || base.frame() != null
        || (!base.sortOrders().isEmpty() && !window.sortOrders().isEmpty())) {
      throw new QueryException(
          SqlState.WINDOWING_ERROR,
          "cannot override a clause of window \"" + window.baseName() + "\"");
    }
    operands.addAll(0, baseCall.getOperandList());
    return SyntaxNodes.createCall(
        new WindowSpecification(
            null,
            base.partitionKeyCount(),
            window.sortOrders().isEmpty() ? base.sortOrders() : window.sortOrders(),
            window.frame()),
        operands);
  }

  private static void validateOperands(Construct construct, List<SqlNode> operands) {
    SqlNode allOperands = SyntaxNodes.createCall(Construct.Form.ARRAY, operands);
    if (construct instanceof Construct.WindowFunction) {
      SelectResolver.refuseWindowFunctions(allOperands, "a window function call");
      return;
    }
    SelectResolver.refuseAggregates(allOperands, "an aggregate function call");
  }

  private static QueryException createMissingItemError(QualifiedName qualifier) {
    return new QueryException(
        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + qualifier + "\"");
  }
}
