package io.crossdock.sql.validation;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.SyntaxNodes;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.util.Litmus;

/**
 * Matches resolved expressions with the keys of GROUP BY, ORDER BY and DISTINCT ON. Types are not
 * known yet, so a column that USING merges matches the column from which it takes its value.
 */
final class KeyMatcher {
  private KeyMatcher() {}

  /** Returns the column from which a merged column takes its value, or else {@code expression}. */
  static SqlNode removeConversion(SqlNode expression) {
    return expression instanceof ConstructCall call
            && call.getConstruct() instanceof Construct.MergedColumn
        ? call.operand(0)
        : expression;
  }

  static boolean isMatchIgnoringCasts(SqlNode left, SqlNode right) {
    return isMatch(
        unwrapCalls(left, Construct.Cast.class), unwrapCalls(right, Construct.Cast.class));
  }

  private static SqlNode unwrapCalls(SqlNode expression, Class<? extends Construct> type) {
    return expression instanceof ConstructCall call && type.isInstance(call.getConstruct())
        ? unwrapCalls(call.operand(0), type)
        : expression;
  }

  static boolean isMatch(SqlNode left, SqlNode right) {
    left = unwrapCalls(left, Construct.SeparateKey.class);
    right = unwrapCalls(right, Construct.SeparateKey.class);
    if (removeConversion(left) instanceof ConstructCall leftCall
        && removeConversion(right) instanceof ConstructCall rightCall) {
      return leftCall.getConstruct().equals(rightCall.getConstruct())
          && leftCall.operandCount() == rightCall.operandCount()
          && IntStream.range(0, leftCall.operandCount())
              .allMatch(i -> isMatch(leftCall.operand(i), rightCall.operand(i)));
    }
    return removeConversion(left).equalsDeep(removeConversion(right), Litmus.IGNORE);
  }

  /** Returns the qualified names of the columns that {@code expression} reads. */
  static Set<String> listColumns(SqlNode expression) {
    if (expression instanceof ConstructCall call) {
      return call.getOperandList().stream()
          .flatMap(operand -> listColumns(operand).stream())
          .collect(Collectors.toSet());
    }
    return expression instanceof SqlIdentifier column ? Set.of(column.toString()) : Set.of();
  }

  /** Returns the candidate that equals {@code expression}, or else the first that matches it. */
  static Optional<SqlNode> findMatch(SqlNode expression, List<SqlNode> candidates) {
    return candidates.stream()
        .filter(candidate -> candidate.equalsDeep(expression, Litmus.IGNORE))
        .findFirst()
        .or(() ->
            candidates.stream().filter(candidate -> isMatch(candidate, expression)).findFirst());
  }

  /** Returns the key that a select item is. GROUP BY has the one with offset 0 without a marker. */
  static SqlNode getOwnKey(SqlNode item) {
    return getOffset(item) == 0 ? unwrapCalls(item, Construct.SeparateKey.class) : item;
  }

  static int getOffset(SqlNode key) {
    return SyntaxNodes.findConstruct(key) instanceof Construct.SeparateKey(int offset) ? offset : 0;
  }

  /** As in PostgreSQL 15, an expression reads the first select item among equal keys. */
  private static Optional<SqlNode> findReadKey(SqlNode expression, List<SqlNode> groupKeys) {
    return groupKeys.stream()
        .filter(key -> getOffset(key) < 0 && isMatch(key, expression))
        .min(Comparator.comparingInt(KeyMatcher::getOffset))
        .or(() -> findMatch(expression, groupKeys));
  }

  /**
   * Replaces each part of {@code expression} that matches a group key by that key, because Calcite
   * recognizes only equal trees.
   */
  static SqlNode substituteKeys(SqlNode expression, List<SqlNode> groupKeys) {
    if (!(expression instanceof ConstructCall call)) {
      return findReadKey(expression, groupKeys).orElse(expression);
    } else if (call.getConstruct() instanceof Construct.SeparateKey) {
      return findMatch(getOwnKey(call), groupKeys).orElseThrow();
    } else if (call.getConstruct() instanceof Construct.MergedColumn
        || call.getConstruct() == Construct.Form.QUERY) {
      return expression;
    } else if (call.getConstruct() instanceof Construct.Aggregate aggregate) {
      return aggregate.name().equals("grouping")
          ? SyntaxNodes.createCall(
              aggregate,
              call.getOperandList().stream()
                  .map(operand -> findMatch(operand, groupKeys).orElse(operand))
                  .toList())
          : call;
    }
    return findReadKey(call, groupKeys)
        .orElseGet(() ->
            SyntaxNodes.createCall(
                call.getConstruct(),
                call.getOperandList().stream()
                    .map(operand -> substituteKeys(operand, groupKeys))
                    .toList()));
  }
}
