package io.crossdock.sql.syntax;

import io.crossdock.sql.PlanningGuard;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/** A scalar expression of the syntax tree. */
public final class ConstructCall extends SqlBasicCall {
  public static final int MAX_DEPTH = 256;

  private final Construct construct;
  private final int depth;

  ConstructCall(Construct construct, List<? extends SqlNode> operands) {
    super(ConstructOperator.create(construct), operands, SqlParserPos.ZERO);
    this.construct = construct;
    PlanningGuard.checkLimits();
    int operandDepth = 0;
    for (SqlNode operand : operands) {
      if (operand instanceof ConstructCall call) {
        operandDepth = Math.max(operandDepth, call.depth);
      }
    }
    depth = operandDepth + 1;
    if (depth > MAX_DEPTH) {
      throw createDepthError();
    }
  }

  public static QueryException createDepthError() {
    return new QueryException(
        SqlState.STATEMENT_TOO_COMPLEX,
        "statement is nested more than " + MAX_DEPTH + " levels deep");
  }

  public Construct getConstruct() {
    return construct;
  }

  @Override
  public boolean equalsDeep(@Nullable SqlNode node, Litmus litmus) {
    return node == this
        || (node instanceof ConstructCall other
            && construct.equals(other.construct)
            && equalDeep(getOperandList(), other.getOperandList(), litmus));
  }

  /** Calcite calls this for each aggregate, and its own version runs the SQL formatter. */
  @Override
  public String toString() {
    return construct.getClass().getSimpleName();
  }
}
