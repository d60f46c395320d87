package io.crossdock.sql.validation;

import com.google.common.collect.Sets;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ExtendedJoin;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.jspecify.annotations.Nullable;

/**
 * The columns that FROM items expose. USING and NATURAL merge two columns into one, which Calcite
 * does only in select lists and for two tables.
 */
final class FromColumns {
  /** A column, its fully qualified expression and the FROM items that it comes from. */
  record VisibleColumn(String name, SqlNode expression, Set<SqlValidatorNamespace> sources) {
    boolean isPlaceholder() {
      return name.equals(Queries.PLACEHOLDER_COLUMN);
    }
  }

  private record MergedColumnKey(String name, Set<SqlValidatorNamespace> sources) {}

  private final QueryValidator validator;
  private final IdentityHashMap<SqlNode, List<VisibleColumn>> mergedJoinColumns =
      new IdentityHashMap<>();
  private final Map<MergedColumnKey, SqlNode> mergedColumns = new HashMap<>();

  FromColumns(QueryValidator validator) {
    this.validator = validator;
  }

  /** Returns the columns of a validated FROM item, in the order of {@code SELECT *}. */
  List<VisibleColumn> getColumns(SqlNode item) {
    List<VisibleColumn> columns = new ArrayList<>();
    if (mergedJoinColumns.containsKey(item)) {
      columns.addAll(mergedJoinColumns.get(item));
    } else if (item instanceof SqlJoin join) {
      columns.addAll(getColumns(join.getLeft()));
      if (ExtendedJoin.hasRightColumns(join)) {
        columns.addAll(getColumns(join.getRight()));
      }
    } else {
      String alias = SyntaxNodes.getAlias(item);
      SqlValidatorNamespace namespace = validator.getItemNamespace(item);
      for (String fieldName : namespace.getRowType().getFieldNames()) {
        columns.add(
            new VisibleColumn(
                RowTypes.getColumnName(fieldName),
                SyntaxNodes.createIdentifier(alias, fieldName),
                Set.of(namespace)));
      }
      columns.removeIf(VisibleColumn::isPlaceholder);
    }
    return columns;
  }

  /** Returns the column into which the columns {@code name} of {@code sources} were merged. */
  @Nullable SqlNode findMergedColumn(String name, Set<SqlValidatorNamespace> sources) {
    return mergedColumns.get(new MergedColumnKey(name, sources));
  }

  boolean hasMergedColumns() {
    return !mergedColumns.isEmpty();
  }

  /** Merges the common columns of a USING or NATURAL join, and returns its condition. */
  SqlNode mergeColumns(SqlJoin join) {
    List<VisibleColumn> leftColumns = getColumns(join.getLeft());
    List<VisibleColumn> rightColumns = getColumns(join.getRight());
    List<String> names =
        join.getCondition() instanceof SqlNodeList usingList
            ? SqlIdentifier.simpleNames(usingList)
            : leftColumns.stream()
                .map(VisibleColumn::name)
                .filter(
                    name -> rightColumns.stream().anyMatch(column -> column.name().equals(name)))
                .toList();
    List<VisibleColumn> columns = new ArrayList<>();
    List<SqlNode> equalities = new ArrayList<>();
    for (String name : names) {
      VisibleColumn left = removeColumn(leftColumns, name, "left");
      VisibleColumn right = removeColumn(rightColumns, name, "right");
      boolean isTime = ExtendedJoin.isAsOf(join) && name.equals(names.getLast());
      equalities.add(
          SyntaxNodes.createCall(
              new Construct.Operator(isTime ? ">=" : "="), left.expression(), right.expression()));
      if (!ExtendedJoin.hasRightColumns(join)) {
        continue;
      }
      Set<SqlValidatorNamespace> sources =
          Sets.union(left.sources(), right.sources()).immutableCopy();
      SqlNode merged =
          switch (isTime ? JoinType.LEFT : join.getJoinType()) {
            case FULL ->
                SyntaxNodes.createCall(
                    Construct.Form.COALESCE, left.expression(), right.expression());
            case RIGHT -> convertToCommonType(List.of(right), sources);
            case LEFT -> convertToCommonType(List.of(left), sources);
            default -> convertToCommonType(List.of(left, right), sources);
          };
      columns.add(new VisibleColumn(name, merged, sources));
      mergedColumns.put(new MergedColumnKey(name, sources), merged);
    }
    columns.addAll(leftColumns);
    columns.addAll(rightColumns);
    if (ExtendedJoin.hasRightColumns(join)) {
      mergedJoinColumns.put(join, columns);
    }
    return equalities.isEmpty()
        ? SyntaxNodes.createConstant(Construct.ConstantKind.BOOLEAN, "true")
        : SyntaxNodes.createCall(Construct.Form.AND, equalities);
  }

  private static SqlNode convertToCommonType(
      List<VisibleColumn> equalColumns, Set<SqlValidatorNamespace> sources) {
    VisibleColumn column = equalColumns.getFirst();
    return SyntaxNodes.createCall(
        new Construct.MergedColumn(
            listSourceColumns(column.name(), sources),
            equalColumns.stream().flatMap(equal -> listEqualSources(equal).stream()).toList()),
        KeyMatcher.removeConversion(column.expression()));
  }

  private static List<Construct.OuterColumn> listEqualSources(VisibleColumn column) {
    if (SyntaxNodes.findConstruct(column.expression()) instanceof Construct.MergedColumn merged) {
      return merged.equalSources();
    }
    return column.sources().size() == 1
        ? listSourceColumns(column.name(), column.sources())
        : List.of();
  }

  private static List<Construct.OuterColumn> listSourceColumns(
      String columnName, Set<SqlValidatorNamespace> sources) {
    return sources.stream()
        .map(source ->
            new Construct.OuterColumn(source, RowTypes.findColumn(source.getRowType(), columnName)))
        .toList();
  }

  private static VisibleColumn removeColumn(
      List<VisibleColumn> columns, String name, String sideName) {
    List<VisibleColumn> matches =
        columns.stream().filter(column -> column.name().equals(name)).toList();
    if (matches.isEmpty()) {
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" specified in USING clause does not exist in %s table"
              .formatted(name, sideName));
    } else if (matches.size() > 1) {
      throw new QueryException(
          SqlState.AMBIGUOUS_COLUMN,
          "common column name \"%s\" appears more than once in %s table".formatted(name, sideName));
    }
    columns.remove(matches.getFirst());
    return matches.getFirst();
  }
}
