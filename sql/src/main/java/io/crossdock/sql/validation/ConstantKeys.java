package io.crossdock.sql.validation;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.SyntaxNodes;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/**
 * The constant keys of grouping sets. PostgreSQL folds an equal constant within another expression,
 * so only a whole sort key or argument of GROUPING reads such a key. A marker keeps Calcite from
 * matching the others.
 */
final class ConstantKeys {
  private static final Construct MARKER = new Construct.Named("*CONSTANT KEY*");

  private final List<SqlNode> keys = new ArrayList<>();

  /** Returns {@code key}, with the marker if it is a constant. */
  SqlNode markIfConstant(SqlNode key) {
    if (!isConstant(key)) {
      return key;
    }
    keys.add(key);
    return SyntaxNodes.createCall(MARKER, key);
  }

  private static boolean isConstant(SqlNode node) {
    if (!(node instanceof ConstructCall call)) {
      return false;
    }
    return switch (call.getConstruct()) {
      case Construct.Constant _ -> true;
      case Construct.Function _, Construct.Operator _, Construct.Cast _, Construct.Form _ ->
          call.operandCount() > 0
              && !call.getConstruct().isVolatile()
              && call.getOperandList().stream().allMatch(ConstantKeys::isConstant);
      default -> false;
    };
  }

  /** Returns the marked key that equals {@code value}, or else {@code value}. */
  SqlNode findKey(SqlNode value) {
    return KeyMatcher.findMatch(value, keys)
        .<SqlNode>map(key -> SyntaxNodes.createCall(MARKER, key))
        .orElse(value);
  }

  /** Applies {@link #findKey} to the arguments of GROUPING. */
  SqlNode substituteKeys(SqlNode expression) {
    if (keys.isEmpty()
        || !(expression instanceof ConstructCall call)
        || call.getConstruct() == Construct.Form.QUERY
        || call.operandCount() == 0) {
      return expression;
    }
    boolean isGrouping =
        call.getConstruct() instanceof Construct.Aggregate aggregate
            && aggregate.name().equals("grouping");
    List<SqlNode> operands =
        call.getOperandList().stream()
            .map(operand -> isGrouping ? findKey(operand) : substituteKeys(operand))
            .toList();
    return SyntaxNodes.createCall(call.getConstruct(), operands);
  }
}
