package io.crossdock.sql.parser;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.HigherOrderFunction;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Parses the lambdas of higher-order functions. Elsewhere, {@code x -> y} is the JSON operator. */
final class LambdaParser {
  private final QueryGrammar cursor;

  /** The parameter names of the enclosing lambdas, from the outermost. */
  private final List<List<String>> scopes = new ArrayList<>();

  LambdaParser(QueryGrammar cursor) {
    this.cursor = cursor;
  }

  List<SqlNode> parseArguments(String functionName) throws ParseException {
    int valueCount =
        HigherOrderFunction.findByName(functionName)
            .map(HigherOrderFunction::getValueCount)
            .orElse(Integer.MAX_VALUE);
    List<SqlNode> arguments = new ArrayList<>();
    do {
      arguments.add(
          arguments.size() >= valueCount && isAtLambda()
              ? parseLambda()
              : cursor.expressionParser.parseExpression());
    } while (cursor.acceptTokens(","));
    return arguments;
  }

  /** Returns the parameter, or its field, that {@code names} denote, if any. It hides a column. */
  @Nullable SqlNode findParameter(List<String> names) {
    for (int depth = scopes.size() - 1; depth >= 0; depth--) {
      int index = scopes.get(depth).indexOf(names.getFirst());
      if (index >= 0) {
        SqlNode value =
            SyntaxNodes.createCall(
                new Construct.LambdaParameter(new Construct.LambdaId(0, depth), index));
        for (String fieldName : names.subList(1, names.size())) {
          value = SyntaxNodes.createCall(new Construct.Field(fieldName), value);
        }
        return value;
      }
    }
    return null;
  }

  private boolean isAtLambda() {
    SqlToken first = cursor.peekToken();
    return first.closingToken == null
        ? first.isIdentifier() && first.getNext().matches("->")
        : first.closingToken.getNext().matches("->");
  }

  private SqlNode parseLambda() throws ParseException {
    List<String> names =
        cursor.isAt("(")
            ? cursor.parseParenthesizedList(cursor::parseIdentifier)
            : List.of(cursor.parseIdentifier());
    if (Set.copyOf(names).size() < names.size()) {
      throw new QueryException(
          SqlState.DUPLICATE_COLUMN, "the lambda parameters %s are not unique".formatted(names));
    }
    cursor.expectTokens("->");
    Construct lambda = new Construct.Lambda(new Construct.LambdaId(0, scopes.size()), names.size());
    scopes.add(names);
    SqlNode body = cursor.expressionParser.parseExpression();
    scopes.removeLast();
    return SyntaxNodes.createCall(lambda, body);
  }
}
