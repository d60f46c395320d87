package io.crossdock.sql.parser;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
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

  /** Applies the last UNION or EXCEPT to its right operand. */
  private UnaryOperator<SqlNode> pendingOperation = UnaryOperator.identity();

  private SqlNode rightOperand;
  private int operandCount = 1;

  SetOperationChain(SqlNode firstOperand) {
    rightOperand = firstOperand;
  }

  void addOperand(SqlOperator operator, SqlNode operand) {
    if (++operandCount > MAX_OPERAND_COUNT) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "chain of UNION, INTERSECT and EXCEPT has more than " + MAX_OPERAND_COUNT + " operands");
    }
    if (operator.getKind() == SqlKind.INTERSECT) {
      rightOperand = operator.createCall(SqlParserPos.ZERO, rightOperand, operand);
    } else {
      SqlNode left = buildTree();
      pendingOperation = right -> operator.createCall(SqlParserPos.ZERO, left, right);
      rightOperand = operand;
    }
  }

  SqlNode buildTree() {
    return pendingOperation.apply(rightOperand);
  }
}
