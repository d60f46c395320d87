package io.crossdock.sql.syntax;

import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement.RowAction;
import io.crossdock.sql.Statement.RowCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * The syntax tree of MERGE. UPDATE and DELETE are a MERGE with one MATCHED clause, and INSERT ...
 * REPLACE WHERE is a DELETE with {@code newRows}.
 *
 * @param condition the WHERE or ON condition
 */
public record RowChange(
    RowCommand command,
    @Nullable SqlNodeList withItems,
    QualifiedName table,
    String alias,
    @Nullable Source source,
    SqlNode condition,
    List<Clause> clauses,
    @Nullable NewRows newRows) {
  /** How a target row and a source row relate, which decides the names that a clause can use. */
  public enum MatchKind {
    MATCHED,
    NOT_MATCHED_BY_SOURCE,
    NOT_MATCHED_BY_TARGET
  }

  /** Two trees of the FROM or USING list, because validation binds a tree to one scope. */
  public record Source(SqlNode joinedTree, SqlNode separateTree) {}

  /**
   * A WHEN clause.
   *
   * @param columnNames the assigned columns; empty for an INSERT of the leading columns
   */
  public record Clause(
      MatchKind match,
      SqlNode condition,
      RowAction action,
      List<String> columnNames,
      List<SqlNode> values) {}

  /**
   * The query of REPLACE WHERE, and a second tree of the condition, which its rows must satisfy.
   */
  public record NewRows(List<String> columnNames, SqlNode query, SqlNode condition) {}

  /**
   * Returns a query that puts each expression in its scope for name resolution; it is never run.
   * Its select item is an array of subqueries: one for each {@link MatchKind}, then that of the new
   * rows.
   *
   * <p>The select item of a kind is an array of a leading condition and of one array for each
   * clause, which holds the clause's condition and values. The leading condition of MATCHED is the
   * statement's, and that of NOT_MATCHED_BY_SOURCE applies to the new rows.
   *
   * @param target has a schema, so that no WITH query hides it
   */
  public SqlNode createScopeQuery(QualifiedName target) {
    List<SqlNode> queries = new ArrayList<>();
    queries.add(
        createScope(
            MatchKind.MATCHED,
            condition,
            source == null
                ? createTargetItem(target)
                : new SqlJoin(
                    SqlParserPos.ZERO,
                    source.joinedTree(),
                    SqlLiteral.createBoolean(false, SqlParserPos.ZERO),
                    JoinType.COMMA.symbol(SqlParserPos.ZERO),
                    createTargetItem(target),
                    JoinConditionType.NONE.symbol(SqlParserPos.ZERO),
                    null)));
    queries.add(
        createScope(
            MatchKind.NOT_MATCHED_BY_SOURCE,
            newRows == null ? SyntaxNodes.createNull() : newRows.condition(),
            createTargetItem(target)));
    queries.add(
        createScope(
            MatchKind.NOT_MATCHED_BY_TARGET,
            SyntaxNodes.createNull(),
            source == null || command != RowCommand.MERGE ? null : source.separateTree()));
    if (newRows != null) {
      queries.add(newRows.query());
    }
    SqlNode select =
        selectArray(
            queries.stream()
                .map(query -> SyntaxNodes.createCall(Construct.Form.QUERY, query))
                .toList(),
            null);
    return withItems == null ? select : new SqlWith(SqlParserPos.ZERO, withItems, select);
  }

  private SqlNode createTargetItem(QualifiedName target) {
    return SyntaxNodes.addAlias(new TableReference.Named(target).toIdentifier(), alias);
  }

  private SqlNode createScope(MatchKind match, SqlNode leadingCondition, @Nullable SqlNode from) {
    List<SqlNode> elements = new ArrayList<>(List.of(leadingCondition));
    for (Clause clause : clauses) {
      if (clause.match() == match) {
        elements.add(
            SyntaxNodes.createCall(
                Construct.Form.ARRAY,
                Stream.concat(Stream.of(clause.condition()), clause.values().stream()).toList()));
      }
    }
    return selectArray(elements, from);
  }

  private static SqlNode selectArray(List<? extends SqlNode> elements, @Nullable SqlNode from) {
    return Queries.createSelect(
        List.of(SyntaxNodes.createCall(Construct.Form.ARRAY, elements)), from);
  }
}
