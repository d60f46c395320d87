package io.crossdock.sql.syntax;

import java.util.Arrays;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.util.Optionality;
import org.jspecify.annotations.Nullable;

/** A Calcite operator that carries a {@link Construct} through the syntax tree and the algebra. */
public sealed interface ConstructOperator {
  Construct getConstruct();

  static SqlOperator create(Construct construct) {
    return construct instanceof Construct.Aggregate
        ? new Aggregate(construct)
        : new Scalar(construct);
  }

  /** Every construct but an aggregate. To Calcite, a window function is a scalar function. */
  final class Scalar extends SqlSpecialOperator implements ConstructOperator {
    private final Construct construct;

    private Scalar(Construct construct) {
      // Calcite accepts a query of any width as the operand of EXISTS.
      super("CONSTRUCT", construct == Construct.Form.QUERY ? SqlKind.EXISTS : SqlKind.OTHER);
      this.construct = construct;
    }

    @Override
    public Construct getConstruct() {
      return construct;
    }

    @Override
    public SqlCall createCall(
        @Nullable SqlLiteral qualifier, SqlParserPos position, SqlNode... operands) {
      return new ConstructCall(construct, Arrays.asList(operands));
    }

    @Override
    public boolean argumentMustBeScalar(int ordinal) {
      return false;
    }

    /** Each call has its own operator, so the algebra never merges two volatile calls. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other == this
          || (other instanceof Scalar scalar
              && construct.equals(scalar.construct)
              && !construct.isVolatile());
    }

    @Override
    public int hashCode() {
      return construct.hashCode();
    }
  }

  /** A call of an aggregate function, with its sort keys and filter as further operands. */
  final class Aggregate extends SqlAggFunction implements ConstructOperator {
    private final Construct construct;

    private Aggregate(Construct construct) {
      super(
          "AGGREGATE",
          null,
          SqlKind.OTHER_FUNCTION,
          null,
          null,
          null,
          SqlFunctionCategory.SYSTEM,
          false,
          false,
          Optionality.FORBIDDEN);
      this.construct = construct;
    }

    @Override
    public Construct getConstruct() {
      return construct;
    }

    @Override
    public SqlCall createCall(
        @Nullable SqlLiteral qualifier, SqlParserPos position, SqlNode... operands) {
      return new ConstructCall(construct, Arrays.asList(operands));
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Aggregate aggregate && construct.equals(aggregate.construct);
    }

    @Override
    public int hashCode() {
      return construct.hashCode();
    }
  }
}
