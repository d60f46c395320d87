package io.crossdock.sql.parser;

import com.google.common.primitives.Longs;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.sql.parser.SqlToken.Category;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The text of a query without parameters, with a parameter in place of each integer or string that
 * a column is compared with in an outermost WHERE clause. No name resolution depends on such a
 * literal.
 */
public record QueryTemplate(String sql, List<Literal> values) {
  private static final Set<String> COMPARISONS = Set.of("=", "<", ">", "<=", ">=");
  private static final Set<String> CLAUSE_ENDS =
      Set.of(
          "group",
          "having",
          "window",
          "order",
          "limit",
          "offset",
          "fetch",
          "union",
          "intersect",
          "except");

  public static QueryTemplate extractLiterals(String text) {
    StringBuilder sql = new StringBuilder();
    List<Literal> values = new ArrayList<>();
    int copiedLength = 0;
    int depth = 0;
    boolean isInWhere = false;
    boolean isLabel = false;
    for (SqlToken token = Lexer.tokenize(text);
        token.category != Category.END;
        token = token.getNext()) {
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (depth > 0) {
        continue;
      }
      isInWhere =
          (token.matches("where") && !isLabel)
              || (isInWhere && !CLAUSE_ENDS.contains(token.getKeyword()));
      isLabel = token.matches("as") || token.matches(".");
      SqlToken operand = token.getNext().getNext();
      Literal value =
          isInWhere
                  && token.isIdentifier()
                  && COMPARISONS.contains(token.getNext().getKeyword())
                  && endsComparison(operand.getNext())
              ? convertLiteral(operand)
              : null;
      if (value != null) {
        values.add(value);
        sql.append(text, copiedLength, operand.startOffset)
            .append(" $")
            .append(values.size())
            .append(' ');
        copiedLength = operand.endOffset;
      }
    }
    return new QueryTemplate(sql.append(text, copiedLength, text.length()).toString(), values);
  }

  private static boolean endsComparison(SqlToken token) {
    return token.category == Category.END
        || token.matches("and")
        || token.matches("or")
        || CLAUSE_ENDS.contains(token.getKeyword());
  }

  private static @Nullable Literal convertLiteral(SqlToken token) {
    if (token.category == Category.STRING) {
      return new Literal(DataType.UNKNOWN, ScalarValue.ofText(token.image));
    }
    Long integer = token.category == Category.NUMBER ? Longs.tryParse(token.image) : null;
    return integer == null
        ? null
        : Literal.ofLong(
            integer == integer.intValue() ? DataType.INTEGER : DataType.BIGINT, integer);
  }
}
