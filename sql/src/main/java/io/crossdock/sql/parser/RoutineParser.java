package io.crossdock.sql.parser;

import io.crossdock.sql.FunctionDefinition;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.SetReturningFunctions;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.QueryException;
import java.util.List;
import java.util.stream.Stream;

/** Parses CREATE FUNCTION and DROP FUNCTION, after those words. */
final class RoutineParser {
  private record Parameter(String name, String type) {}

  private final QueryGrammar cursor;

  RoutineParser(QueryGrammar cursor) {
    this.cursor = cursor;
  }

  Statement parseCreate(boolean orReplace) throws ParseException {
    QualifiedName name = cursor.parseQualifiedName();
    List<Parameter> parameters = parseParameters();
    cursor.expectTokens("returns");
    cursor.refuseTokens("table");
    cursor.refuseTokens("setof");
    String resultType = parseTypeText();
    boolean isStrict = false;
    while (!cursor.acceptTokens("return")) {
      if (cursor.acceptTokens("strict")
          || cursor.acceptTokens("returns", "null", "on", "null", "input")) {
        isStrict = true;
      } else if (!acceptAttribute()) {
        throw QueryException.createUnsupported(
            "a function other than LANGUAGE sql with RETURN expression");
      }
    }
    SqlToken first = cursor.peekToken();
    if (SyntaxNodes.containsConstruct(
        cursor.expressionParser.parseExpression(), RoutineParser::needsQuery)) {
      throw QueryException.createUnsupported(
          "subqueries and aggregate, window or set-returning functions in the body of a function");
    }
    // The parameters of the body are not those of the statement.
    cursor.expressionParser.takeParameterCount();
    return new Statement.CreateFunction(
        name,
        orReplace,
        new FunctionDefinition(
            parameters.stream().map(Parameter::name).toList(),
            parameters.stream().map(Parameter::type).toList(),
            resultType,
            cursor.getTextFrom(first),
            isStrict));
  }

  Statement parseDrop() throws ParseException {
    boolean ifExists = cursor.acceptTokens("if", "exists");
    QualifiedName name = cursor.parseQualifiedName();
    if (cursor.isAt("(")) {
      parseParameters();
    }
    return new Statement.DropFunction(name, ifExists);
  }

  private static boolean needsQuery(Construct construct) {
    return construct == Construct.Form.QUERY
        || construct instanceof Construct.Aggregate
        || construct instanceof Construct.WindowFunction
        || (construct instanceof Construct.Function(String name)
            && SetReturningFunctions.hasFunction(name));
  }

  /** The planner derives these attributes from the body. */
  private boolean acceptAttribute() {
    return Stream.of(
            "language sql",
            "immutable",
            "stable",
            "volatile",
            "deterministic",
            "parallel safe",
            "called on null input")
        .anyMatch(words -> cursor.acceptTokens(words.split(" ", -1)));
  }

  private List<Parameter> parseParameters() throws ParseException {
    return cursor.acceptTokens("(", ")")
        ? List.of()
        : cursor.parseParenthesizedList(this::parseParameter);
  }

  private Parameter parseParameter() throws ParseException {
    SqlToken next = cursor.peekToken().getNext();
    boolean hasName =
        Stream.of(",", ")", "(", "[", "precision", "varying", "with", "without")
            .noneMatch(next::matches);
    Parameter parameter = new Parameter(hasName ? cursor.parseIdentifier() : "", parseTypeText());
    cursor.refuseTokens("default");
    return parameter;
  }

  /** As in PostgreSQL, a function ignores the length, precision and scale of a type. */
  private String parseTypeText() throws ParseException {
    return TypeName.formatParameterType(cursor.expressionParser.typeParser.parseType().type());
  }
}
