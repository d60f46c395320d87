package io.crossdock.sql.validation;

import io.crossdock.sql.syntax.Queries;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Counts and enumerates the grouping sets of a GROUP BY clause. */
final class GroupingSets {
  private static final int MAX_SET_COUNT = 4096;

  private GroupingSets() {}

  static void validateSetCount(SqlNodeList elements) {
    if (countSets(elements) > MAX_SET_COUNT) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "query has more than " + MAX_SET_COUNT + " grouping sets");
    }
  }

  /**
   * Returns an element of GROUP BY. ROLLUP and CUBE become GROUPING SETS, because Calcite drops
   * their repeated sets.
   */
  static SqlNode createElement(SqlOperator operator, List<SqlNode> operands) {
    return switch (operator.getKind()) {
      case ROLLUP ->
          createSets(
              IntStream.rangeClosed(0, operands.size())
                  .mapToObj(count -> operands.subList(0, count)));
      case CUBE ->
          createSets(
              IntStream.range(0, 1 << operands.size())
                  .mapToObj(mask -> selectOperands(operands, mask)));
      default -> operator.createCall(SqlParserPos.ZERO, operands);
    };
  }

  private static List<SqlNode> selectOperands(List<SqlNode> operands, int mask) {
    return IntStream.range(0, operands.size())
        .filter(index -> (mask & (1 << index)) != 0)
        .mapToObj(operands::get)
        .toList();
  }

  private static SqlNode createSets(Stream<List<SqlNode>> sets) {
    return SqlStdOperatorTable.GROUPING_SETS.createCall(
        SqlParserPos.ZERO,
        sets.map(keys -> SqlStdOperatorTable.ROW.createCall(SqlParserPos.ZERO, keys)).toList());
  }

  private static double countSets(SqlNode element) {
    if (element instanceof SqlNodeList elements) {
      return elements.stream()
          .mapToDouble(GroupingSets::countSets)
          .reduce(1, (product, count) -> product * count);
    }
    List<SqlNode> operands = element instanceof SqlCall call ? call.getOperandList() : List.of();
    return switch (element.getKind()) {
      case CUBE -> Math.pow(2, operands.size());
      case ROLLUP -> operands.size() + 1;
      case GROUPING_SETS -> operands.stream().mapToDouble(GroupingSets::countSets).sum();
      case GROUP_BY_DISTINCT -> countSets(Queries.createList(operands));
      default -> 1;
    };
  }
}
