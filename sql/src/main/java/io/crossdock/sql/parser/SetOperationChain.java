package io.crossdock.sql.parser;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Builds the tree of consecutive set operations in linear time. All associate to the left, and
 * INTERSECT binds more tightly than UNION and EXCEPT.
 */
final class SetOperationChain {
  private static final int MAX_OPERAND_COUNT = 10_000;

  /** Each such operator nests its left input in a subquery. */
  private static final int MAX_BY_NAME_COUNT = 64;

  /** Applies the last UNION or EXCEPT to its right operand. */
  private UnaryOperator<SqlNode> pendingOperation = UnaryOperator.identity();

  private SqlNode rightOperand;
  private int operandCount = 1;
  private int byNameCount;

  SetOperationChain(SqlNode firstOperand) {
    rightOperand = firstOperand;
  }

  void addOperand(SqlOperator operator, boolean isByName, SqlNode operand) {
    if (isByName && operator.getKind() != SqlKind.UNION) {
      throw QueryException.createUnsupported(operator.getKind() + " BY NAME");
    } else if (isByName && ++byNameCount > MAX_BY_NAME_COUNT) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "chain has more than " + MAX_BY_NAME_COUNT + " operators UNION BY NAME");
    }
    if (++operandCount > MAX_OPERAND_COUNT) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "chain of UNION, INTERSECT and EXCEPT has more than " + MAX_OPERAND_COUNT + " operands");
    }
    if (operator.getKind() == SqlKind.INTERSECT) {
      rightOperand = operator.createCall(SqlParserPos.ZERO, rightOperand, operand);
    } else {
      SqlNode left = buildTree();
      pendingOperation =
          right ->
              isByName
                  ? createUnionByName(operator, left, right)
                  : operator.createCall(SqlParserPos.ZERO, left, right);
      rightOperand = operand;
    }
  }

  SqlNode buildTree() {
    return pendingOperation.apply(rightOperand);
  }

  private static SqlNode createUnionByName(SqlOperator operator, SqlNode left, SqlNode right) {
    List<SqlNode> items = List.of(SyntaxNodes.createCall(new Construct.UnionColumns(left, right)));
    return operator.createCall(
        SqlParserPos.ZERO,
        Queries.createSelect(items, SyntaxNodes.addAlias(left, "*LEFT*")),
        Queries.createSelect(items, SyntaxNodes.addAlias(right, "*RIGHT*")));
  }
}
