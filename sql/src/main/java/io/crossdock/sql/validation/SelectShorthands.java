package io.crossdock.sql.validation;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.validation.FromColumns.VisibleColumn;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Expands the abbreviations of a select list that DuckDB has and PostgreSQL lacks. */
final class SelectShorthands {
  /** Each reuse copies the item, so a chain of them can grow exponentially. */
  private static final int MAX_REUSED_NODE_COUNT = 1_000;

  private SelectShorthands() {}

  /** Replaces the ALL of GROUP BY and ORDER BY by ordinals. */
  static void expandAllOutputs(SqlSelect select, List<VisibleColumn> outputs) {
    SqlNodeList keys = select.getGroup();
    if (keys != null && keys.size() == 1 && isAllOutputs(keys.getFirst())) {
      select.setGroupBy(Queries.createList(listGroupKeys(outputs)));
    }
    SqlNodeList sortItems = select.getOrderList();
    if (sortItems != null
        && !sortItems.isEmpty()
        && !(sortItems.getFirst() instanceof ConstructCall)
        && isAllOutputs(SyntaxNodes.getSortKey(sortItems.getFirst()))) {
      Construct.SortOrder order = SyntaxNodes.getSortOrder(sortItems.removeFirst());
      for (int i = 0; i < outputs.size(); i++) {
        sortItems.add(i, SyntaxNodes.createSortItem(createOrdinal(i), order));
      }
    }
  }

  /** A constant is a key only in a query without other keys and without aggregates. */
  private static List<SqlNode> listGroupKeys(List<VisibleColumn> outputs) {
    List<SqlNode> keys = new ArrayList<>();
    List<SqlNode> constants = new ArrayList<>();
    for (int i = 0; i < outputs.size(); i++) {
      SqlNode value = outputs.get(i).expression();
      if (!SyntaxNodes.containsConstruct(
          value,
          construct ->
              construct instanceof Construct.Aggregate
                  || construct instanceof Construct.WindowFunction)) {
        (readsColumn(value) ? keys : constants).add(createOrdinal(i));
      }
    }
    return !keys.isEmpty()
        ? keys
        : constants.size() == outputs.size() ? constants : List.of(SqlNodeList.EMPTY);
  }

  private static boolean readsColumn(SqlNode node) {
    return node instanceof SqlIdentifier
        || (node instanceof ConstructCall call
            && (call.getConstruct().isVolatile()
                || call.getOperandList().stream().anyMatch(SelectShorthands::readsColumn)));
  }

  private static boolean isAllOutputs(SqlNode key) {
    return SyntaxNodes.findConstruct(key) == Construct.Form.ALL_OUTPUTS;
  }

  private static SqlNode createOrdinal(int index) {
    return SyntaxNodes.createConstant(Construct.ConstantKind.NUMBER, Integer.toString(index + 1));
  }

  /** Throws unless a later select item may have a copy of {@code output}. */
  static void validateReuse(String alias, SqlNode output) {
    int[] nodeCount = {0};
    if (SyntaxNodes.containsConstruct(output, _ -> ++nodeCount[0] > MAX_REUSED_NODE_COUNT)) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the select item \"%s\" expands to more than %d nodes"
              .formatted(alias, MAX_REUSED_NODE_COUNT));
    } else if (SyntaxNodes.mayBeVolatile(output)) {
      throw QueryException.createUnsupported(
          "a reference to the select item \"%s\", which has a subquery or a volatile function,"
              .formatted(alias));
    }
  }

  /** Returns the {@code columns} of a star after its EXCLUDE, REPLACE and RENAME. */
  static List<VisibleColumn> modifyColumns(
      List<VisibleColumn> columns,
      Construct.ModifiedStar star,
      List<SqlNode> replacements,
      NameResolver resolver) {
    List<VisibleColumn> remaining = new ArrayList<>(columns);
    for (List<String> names : star.excludedNames()) {
      SqlNode qualified =
          names.size() == 1
              ? null
              : resolver.resolveExpression(new SqlIdentifier(names, SqlParserPos.ZERO));
      Predicate<VisibleColumn> isExcluded =
          column ->
              qualified == null
                  ? column.name().equals(names.getFirst())
                  : KeyMatcher.isMatch(column.expression(), qualified);
      if (columns.stream().noneMatch(isExcluded)) {
        throw createMissingColumnError(String.join(".", names), "EXCLUDE");
      }
      remaining.removeIf(isExcluded);
    }
    List<VisibleColumn> result = new ArrayList<>(remaining);
    for (int i = 0; i < replacements.size(); i++) {
      String name = star.replacedNames().get(i);
      result.set(
          findColumn(remaining, name, "REPLACE"),
          new VisibleColumn(name, resolver.resolveExpression(replacements.get(i)), Set.of()));
    }
    star.newNames()
        .forEach((name, newName) -> {
          int index = findColumn(remaining, name, "RENAME");
          result.set(index, new VisibleColumn(newName, result.get(index).expression(), Set.of()));
        });
    return result;
  }

  /** Returns the {@code columns} of one input of UNION BY NAME in the order of the result. */
  static List<VisibleColumn> alignColumns(
      List<VisibleColumn> columns, Construct.UnionColumns union, QueryValidator validator) {
    return Stream.of(union.left(), union.right())
        .flatMap(query ->
            RowTypes.getColumnNames(validator.getItemNamespace(query).getRowType()).stream())
        .distinct()
        .map(name ->
            columns.stream().anyMatch(column -> column.name().equals(name))
                ? columns.get(findColumn(columns, name, "UNION BY NAME"))
                : new VisibleColumn(name, SyntaxNodes.createNull(), Set.of()))
        .toList();
  }

  private static int findColumn(List<VisibleColumn> columns, String name, String clauseName) {
    List<String> names = columns.stream().map(VisibleColumn::name).toList();
    if (!names.contains(name)) {
      throw createMissingColumnError(name, clauseName);
    } else if (names.indexOf(name) != names.lastIndexOf(name)) {
      throw RowTypes.createAmbiguityError(name);
    }
    return names.indexOf(name);
  }

  private static QueryException createMissingColumnError(String name, String clauseName) {
    return new QueryException(
        SqlState.UNDEFINED_COLUMN,
        "column \"%s\" of %s does not exist".formatted(name, clauseName));
  }
}
