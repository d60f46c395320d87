package io.crossdock.sql.validation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.SetReturningFunctions;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.validation.FromColumns.VisibleColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the clauses of one select, so that each item has an alias and no star, output name,
 * ordinal or window name remains.
 */
final class SelectResolver {
  private static final int MAX_COLUMN_COUNT = 1664;

  private final QueryValidator validator;
  private final FromColumns fromColumns;
  private final SqlSelect select;
  private final Map<String, ConstructCall> windows = new HashMap<>();
  private final NameResolver nameResolver;
  private final List<VisibleColumn> outputs = new ArrayList<>();
  private final Set<String> outputAliases = new HashSet<>();
  private final List<SqlNode> groupKeys = new ArrayList<>();
  private final Set<Integer> keyOutputIndexes = new LinkedHashSet<>();
  private final ConstantKeys constantKeys = new ConstantKeys();
  private boolean hasGroupingSets;
  private boolean hasSeparateKey;

  /** The values that DISTINCT ON reads and that must not be computed again for the output. */
  private final Set<SqlNode> sharedValues = Sets.newIdentityHashSet();

  SelectResolver(QueryValidator validator, FromColumns fromColumns, SqlSelect select) {
    this.validator = validator;
    this.fromColumns = fromColumns;
    this.select = select;
    nameResolver =
        new NameResolver(validator, fromColumns, validator.getWhereScope(select), windows);
  }

  void resolveClauses() {
    for (SqlNode definition : select.getWindowList()) {
      String name = SyntaxNodes.getAlias(definition);
      if (windows.put(
              name, (ConstructCall) nameResolver.resolveExpression(SqlUtil.stripAs(definition)))
          != null) {
        throw new QueryException(
            SqlState.WINDOWING_ERROR, "window \"" + name + "\" is already defined");
      }
    }
    select.getWindowList().clear();
    nameResolver.setOutputFinder(this::findReusableOutput);
    select.getSelectList().forEach(this::addOutputs);
    nameResolver.setOutputFinder(_ -> null);
    if (outputs.isEmpty()) {
      addOutput(Queries.PLACEHOLDER_COLUMN, SyntaxNodes.createNull());
    }

    if (select.getWhere() != null) {
      select.setWhere(refuseAggregates(nameResolver.resolveExpression(select.getWhere()), "WHERE"));
    }
    SelectShorthands.expandAllOutputs(select, outputs);
    if (select.getGroup() != null) {
      GroupingSets.validateSetCount(select.getGroup());
      hasGroupingSets =
          select.getGroup().stream()
              .anyMatch(
                  element -> element instanceof SqlCall && !(element instanceof ConstructCall));
      select.setGroupBy(Queries.createList(resolveGroupingElements(select.getGroup())));
    }
    if (select.getHaving() != null) {
      select.setHaving(
          substituteGroupKeys(
              refuseWindowFunctions(nameResolver.resolveExpression(select.getHaving()), "HAVING")));
    }
    nameResolver.setOutputFinder(this::findOutput);
    List<SqlNode> sortItems =
        Objects.requireNonNullElse(select.getOrderList(), SqlNodeList.EMPTY).stream()
            .filter(item -> !(item instanceof ConstructCall)) // A LIMIT or OFFSET with a subquery.
            .map(this::resolveSortItem)
            .toList();
    if (select.getQualify() instanceof ConstructCall condition
        && condition.getConstruct() == Construct.Form.IS_TRUE) {
      select.setQualify(resolveQualify(condition.operand(0)));
    } else if (select.getQualify() instanceof SqlCall writtenKeys) {
      List<SqlNode> keys =
          writtenKeys.getOperandList().stream()
              .map(key -> resolveOutputOrExpression(key, "DISTINCT ON"))
              .toList();
      Stream.concat(keys.stream(), sortItems.stream().map(SyntaxNodes::getSortKey))
          .filter(SyntaxNodes::mayBeVolatile)
          .forEach(sharedValues::add);
      select.setQualify(createDistinctOnCondition(keys, sortItems));
    }
    select.setSelectList(
        Queries.createList(
            outputs.stream()
                .map(
                    output -> SyntaxNodes.addAlias(finishValue(output.expression()), output.name()))
                .toList()));
    select.setOrderBy(
        Queries.createList(
            sortItems.stream()
                .map(item ->
                    SyntaxNodes.createSortItem(
                        finishValue(SyntaxNodes.getSortKey(item)), SyntaxNodes.getSortOrder(item)))
                .toList()));
    validateRowCount(select.getOffset());
    validateRowCount(select.getFetch());
  }

  /** Returns the final form of an output, a sort key or a key of DISTINCT ON. */
  private SqlNode finishValue(SqlNode value) {
    SqlNode result = substituteGroupKeys(value);
    return sharedValues.contains(value)
        ? SyntaxNodes.createCall(Construct.Form.SHARED, result)
        : result;
  }

  private SqlNode substituteGroupKeys(SqlNode expression) {
    SqlNode value = constantKeys.substituteKeys(expression);
    return hasSeparateKey || (fromColumns.hasMergedColumns() && !groupKeys.isEmpty())
        ? KeyMatcher.substituteKeys(value, groupKeys)
        : value;
  }

  /** Returns {@code expression} if it has neither an aggregate nor a window function. */
  static SqlNode refuseAggregates(SqlNode expression, String clauseName) {
    if (SyntaxNodes.containsConstruct(expression, Construct.Aggregate.class::isInstance)) {
      throw new QueryException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + clauseName);
    }
    return refuseWindowFunctions(expression, clauseName);
  }

  static SqlNode refuseWindowFunctions(SqlNode expression, String clauseName) {
    if (SyntaxNodes.containsConstruct(expression, Construct.WindowFunction.class::isInstance)) {
      throw new QueryException(
          SqlState.WINDOWING_ERROR, "window functions are not allowed in " + clauseName);
    }
    return expression;
  }

  private void addOutputs(SqlNode item) {
    if (item instanceof SqlIdentifier star && star.isStar()) {
      outputs.addAll(star.names.size() > 1 ? nameResolver.expandStar(star) : getAllColumns());
    } else if (SyntaxNodes.findConstruct(item)
        instanceof Construct.RenamedStar(String relationName, List<String> names)) {
      List<VisibleColumn> columns = getAllColumns();
      if (names.size() > columns.size()) {
        throw new QueryException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "table \"%s\" has %d columns available but %d columns specified"
                .formatted(relationName, columns.size(), names.size()));
      }
      for (int i = 0; i < columns.size(); i++) {
        addOutput(
            i < names.size() ? names.get(i) : columns.get(i).name(), columns.get(i).expression());
      }
    } else if (item instanceof ConstructCall call
        && call.getConstruct() instanceof Construct.ModifiedStar star) {
      outputs.addAll(
          SelectShorthands.modifyColumns(
              star.qualifier().isEmpty()
                  ? getAllColumns()
                  : nameResolver.expandStar(
                      new SqlIdentifier(star.qualifier(), SqlParserPos.ZERO).plusStar()),
              star,
              call.getOperandList(),
              nameResolver));
    } else if (SyntaxNodes.findConstruct(item) instanceof Construct.UnionColumns union) {
      outputs.addAll(SelectShorthands.alignColumns(getAllColumns(), union, validator));
    } else if (item instanceof ConstructCall call
        && call.getConstruct() == Construct.Form.ALL_FIELDS) {
      addFields(nameResolver.resolveExpression(call.operand(0)));
    } else {
      SqlNode expression = nameResolver.resolveExpression(SqlUtil.stripAs(item));
      if (SyntaxNodes.findConstruct(expression) instanceof Construct.ValueList) {
        refuseAggregates(expression, "VALUES");
      }
      if (SyntaxNodes.mayBeVolatile(expression) && findMatchingOutput(expression).isPresent()) {
        // Calcite finds the output of a key by its tree, which must differ from the earlier one's.
        expression =
            SyntaxNodes.createCall(new Construct.Named("column" + outputs.size()), expression);
      }
      addOutput(ColumnNames.getName(item, validator), expression);
      if (item.getKind() == SqlKind.AS) {
        outputAliases.add(outputs.getLast().name());
      }
    }
    if (outputs.size() > MAX_COLUMN_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "select lists can have at most " + MAX_COLUMN_COUNT + " entries");
    }
  }

  /**
   * Returns the earlier select item with the alias {@code name}, which its reader computes again.
   */
  private @Nullable SqlNode findReusableOutput(String name) {
    SqlNode output = outputAliases.contains(name) ? findOutput(name) : null;
    if (output != null) {
      SelectShorthands.validateReuse(name, output);
    }
    return output;
  }

  private void addFields(SqlNode row) {
    if (SyntaxNodes.containsConstruct(row, Construct.Aggregate.class::isInstance)) {
      throw QueryException.createUnsupported("(row).* of an aggregate");
    }
    DataType type = validator.deriveValueType(select, row);
    if (type.kind() != TypeKind.ROW) {
      throw new QueryException(SqlState.WRONG_OBJECT_TYPE, "type " + type + " is not composite");
    }
    for (DataType.Field field : type.fields()) {
      addOutput(field.name(), SyntaxNodes.createCall(new Construct.Field(field.name()), row));
    }
  }

  private void addOutput(String name, SqlNode expression) {
    outputs.add(new VisibleColumn(name, expression, Set.of()));
  }

  private List<VisibleColumn> getAllColumns() {
    if (select.getFrom() == null) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
    }
    return fromColumns.getColumns(select.getFrom());
  }

  private List<SqlNode> resolveGroupingElements(List<SqlNode> elements) {
    return elements.stream().map(this::resolveGroupingElement).toList();
  }

  /** In GROUP BY, a simple name is an input column if there is one, and else an output column. */
  private SqlNode resolveGroupingElement(SqlNode element) {
    if (element instanceof SqlNodeList) {
      return element;
    } else if (element instanceof SqlCall call && !(call instanceof ConstructCall)) {
      return GroupingSets.createElement(
          call.getOperator(), resolveGroupingElements(call.getOperandList()));
    } else if (element instanceof ConstructCall call
        && call.getConstruct() instanceof Construct.Row) {
      return SqlStdOperatorTable.ROW.createCall(
          SqlParserPos.ZERO, resolveGroupingElements(call.getOperandList()));
    }
    boolean isInputColumn =
        element instanceof SqlIdentifier name
            && name.isSimple()
            && nameResolver.isLocalColumn(name.getSimple());
    SqlNode key =
        isInputColumn
            ? nameResolver.resolveExpression(element)
            : resolveOutputOrExpression(element, "GROUP BY");
    if (hasGroupingSets) {
      int outputIndex = isInputColumn ? -1 : findOutputIndex(element);
      key = separateKey(markConstantKey(key, outputIndex), outputIndex);
    }
    groupKeys.add(key);
    return refuseAggregates(key, "GROUP BY");
  }

  /**
   * Applies {@link ConstantKeys#markIfConstant} to a key and to the select item that it denotes.
   */
  private SqlNode markConstantKey(SqlNode key, int outputIndex) {
    SqlNode marked = constantKeys.markIfConstant(key);
    int index =
        outputIndex >= 0
            ? outputIndex
            : Iterables.indexOf(outputs, output -> KeyMatcher.isMatch(output.expression(), key));
    if (marked != key && index >= 0) {
      outputs.set(index, new VisibleColumn(outputs.get(index).name(), marked, Set.of()));
    }
    return marked;
  }

  /** Returns the index of the output that an ordinal or a name denotes, or -1. */
  private int findOutputIndex(SqlNode element) {
    if (SyntaxNodes.findConstruct(element) instanceof Construct.Constant constant
        && constant.type() == null) {
      return Integer.parseInt(constant.text()) - 1;
    }
    return element instanceof SqlIdentifier name && name.isSimple()
        ? Iterables.indexOf(outputs, output -> output.name().equals(name.getSimple()))
        : -1;
  }

  /**
   * As in PostgreSQL, two select items are two keys, even if they are equal. {@code outputIndex} is
   * -1 for a key that is written as an expression, which denotes the first such item.
   */
  private SqlNode separateKey(SqlNode key, int outputIndex) {
    if (outputIndex < 0) {
      int index =
          Iterables.indexOf(outputs, output -> KeyMatcher.isMatch(output.expression(), key));
      if (index < 0) {
        return key;
      }
      keyOutputIndexes.add(index);
      return hasOtherSyntax(index) ? outputs.get(index).expression() : key;
    } else if (!keyOutputIndexes.add(outputIndex)) {
      return KeyMatcher.getOwnKey(key);
    }
    int firstIndex =
        keyOutputIndexes.stream()
            .filter(index ->
                index == outputIndex
                    || KeyMatcher.isMatchIgnoringCasts(
                        KeyMatcher.getOwnKey(outputs.get(index).expression()), key))
            .findFirst()
            .orElseThrow();
    if (firstIndex == outputIndex) {
      return canEqualEarlierKey(key, outputIndex)
          ? markSeparateKey(outputIndex, MAX_COLUMN_COUNT + outputIndex)
          : key;
    } else if (!hasOtherSyntax(firstIndex)) {
      markSeparateKey(firstIndex, 0);
    }
    return markSeparateKey(outputIndex, outputIndex - firstIndex);
  }

  /** Two spellings, such as BETWEEN and two comparisons, can convert to one expression. */
  private boolean canEqualEarlierKey(SqlNode key, int outputIndex) {
    Set<String> columns = KeyMatcher.listColumns(key);
    return KeyMatcher.removeConversion(key) instanceof ConstructCall
        && !columns.isEmpty()
        && keyOutputIndexes.stream()
            .anyMatch(index ->
                index != outputIndex
                    && KeyMatcher.listColumns(outputs.get(index).expression()).equals(columns));
  }

  /** Returns true if the output is a separate key because of {@link #canEqualEarlierKey}. */
  private boolean hasOtherSyntax(int outputIndex) {
    return KeyMatcher.getOffset(outputs.get(outputIndex).expression()) >= MAX_COLUMN_COUNT;
  }

  private SqlNode markSeparateKey(int outputIndex, int offset) {
    VisibleColumn output = outputs.get(outputIndex);
    SqlNode separate =
        SyntaxNodes.createCall(
            new Construct.SeparateKey(offset), KeyMatcher.getOwnKey(output.expression()));
    outputs.set(outputIndex, new VisibleColumn(output.name(), separate, Set.of()));
    hasSeparateKey = true;
    return separate;
  }

  private SqlNode resolveSortItem(SqlNode item) {
    SqlNode key = resolveOutputOrExpression(SyntaxNodes.getSortKey(item), "ORDER BY");
    if (SyntaxNodes.containsConstruct(key, Construct.OuterAggregate.class::isInstance)) {
      throw QueryException.createUnsupported("an aggregate of an enclosing query in ORDER BY");
    } else if (select.isDistinct() && findMatchingOutput(key).isEmpty()) {
      throw new QueryException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    return SyntaxNodes.createSortItem(key, SyntaxNodes.getSortOrder(item));
  }

  /** Only a whole key can be an output name or an ordinal: {@code a + 1} reads the input column. */
  private SqlNode resolveOutputOrExpression(SqlNode key, String clauseName) {
    if (SyntaxNodes.findConstruct(key) instanceof Construct.Constant constant
        && constant.type() == null) {
      Integer ordinal =
          constant.kind() == Construct.ConstantKind.NUMBER ? Ints.tryParse(constant.text()) : null;
      if (ordinal == null) {
        throw new QueryException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clauseName);
      } else if (ordinal < 1 || ordinal > outputs.size()) {
        throw new QueryException(
            SqlState.INVALID_COLUMN_REFERENCE,
            clauseName + " position " + ordinal + " is not in select list");
      }
      return outputs.get(ordinal - 1).expression();
    }
    SqlNode output =
        key instanceof SqlIdentifier name && name.isSimple() ? findOutput(name.getSimple()) : null;
    if (output != null) {
      return output;
    }
    SqlNode expression = constantKeys.findKey(nameResolver.resolveExpression(key));
    return select.isDistinct() || SyntaxNodes.mayBeVolatile(expression)
        ? findMatchingOutput(expression).orElse(expression)
        : expression;
  }

  private Optional<SqlNode> findMatchingOutput(SqlNode expression) {
    return KeyMatcher.findMatch(
        expression, outputs.stream().map(VisibleColumn::expression).toList());
  }

  private @Nullable SqlNode findOutput(String name) {
    SqlNode match = null;
    for (VisibleColumn output : outputs) {
      if (output.name().equals(name)) {
        if (match == null) {
          match = output.expression();
        } else if (!KeyMatcher.isMatch(match, output.expression())) {
          throw RowTypes.createAmbiguityError(name);
        }
      }
    }
    return match;
  }

  private SqlNode resolveQualify(SqlNode condition) {
    refuseSetReturningOutputs("QUALIFY");
    refuseShadowedOutputs(condition);
    SqlNode resolved = nameResolver.resolveExpression(condition);
    if (SyntaxNodes.mayBeVolatile(resolved)) {
      throw QueryException.createUnsupported("volatile functions or subqueries in QUALIFY");
    }
    return substituteGroupKeys(resolved);
  }

  /**
   * Refuses a name of both an output and another column. The operands of an aggregate or window
   * function are input columns, as in the select list.
   */
  private void refuseShadowedOutputs(SqlNode node) {
    if (node instanceof SqlIdentifier identifier && identifier.isSimple()) {
      SqlNode output = findOutput(identifier.getSimple());
      if (output != null && !KeyMatcher.isMatch(output, nameResolver.resolveExpression(node))) {
        throw new QueryException(
            SqlState.AMBIGUOUS_COLUMN,
            "\"%s\" in QUALIFY names both an output and an input column; rename the output, or qualify the input with its table"
                .formatted(identifier.getSimple()));
      }
    } else if (node instanceof ConstructCall call
        && !(call.getConstruct() instanceof Construct.Aggregate
            || call.getConstruct() instanceof Construct.WindowFunction)) {
      call.getOperandList().forEach(this::refuseShadowedOutputs);
    }
  }

  /** The clause applies before these functions multiply the rows. */
  private void refuseSetReturningOutputs(String clauseName) {
    if (outputs.stream()
        .anyMatch(output ->
            SyntaxNodes.containsConstruct(
                output.expression(),
                construct ->
                    construct instanceof Construct.Function(String name)
                        && SetReturningFunctions.hasFunction(name)))) {
      throw QueryException.createUnsupported(
          "set-returning functions in the select list of %s; call them in FROM"
              .formatted(clauseName));
    }
  }

  /** Returns {@code row_number() OVER (PARTITION BY keys ORDER BY sortItems) = 1}. */
  private SqlNode createDistinctOnCondition(List<SqlNode> keys, List<SqlNode> sortItems) {
    refuseSetReturningOutputs("DISTINCT ON");
    List<SqlNode> unsortedKeys = new ArrayList<>(keys);
    List<SqlNode> operands = new ArrayList<>(keys);
    List<Construct.SortOrder> sortOrders = new ArrayList<>();
    for (SqlNode item : sortItems) {
      SqlNode sortKey = SyntaxNodes.getSortKey(item);
      unsortedKeys.removeIf(key -> KeyMatcher.isMatch(key, sortKey));
      if (keys.stream().noneMatch(key -> KeyMatcher.isMatch(key, sortKey))) {
        if (!unsortedKeys.isEmpty()) {
          throw new QueryException(
              SqlState.INVALID_COLUMN_REFERENCE,
              "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
        operands.add(sortKey);
        sortOrders.add(SyntaxNodes.getSortOrder(item));
      }
    }
    SqlNode window =
        SyntaxNodes.createCall(
            new Construct.WindowSpecification(null, keys.size(), sortOrders, null),
            operands.stream().map(this::finishValue).toList());
    SqlNode rowNumber =
        SyntaxNodes.createCall(
            new Construct.WindowFunction("row_number", 0, false, false, false), window);
    return SyntaxNodes.createCall(
        new Construct.Operator("="),
        rowNumber,
        SyntaxNodes.createConstant(Construct.ConstantKind.NUMBER, "1"));
  }

  private void validateRowCount(@Nullable SqlNode rowCount) {
    if (rowCount instanceof SqlIdentifier) {
      throw QueryException.createUnsupported("columns in LIMIT or OFFSET");
    } else if (rowCount instanceof ConstructCall call
        && call.getConstruct() == Construct.Form.QUERY) {
      nameResolver.resolveExpression(call);
    } else if (rowCount instanceof SqlCall call) {
      refuseAggregates(call, "LIMIT or OFFSET");
      call.getOperandList().forEach(this::validateRowCount);
    }
  }
}
