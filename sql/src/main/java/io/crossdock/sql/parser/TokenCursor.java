package io.crossdock.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.parser.SqlToken.Category;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;

/** The position in the tokens, which the generated grammar and the Java parsers share. */
abstract class TokenCursor {
  private static final Set<String> QUERY_CONTINUATIONS =
      Set.of("union", "intersect", "except", "order", "limit", "offset", "fetch", ")");

  /** The text from which the tokens were read. */
  String sourceText = "";

  /** The names of the parsed function calls. A built-in function has no schema. */
  final Set<QualifiedName> calledNames = new LinkedHashSet<>();

  private int nestingDepth;

  /** Parses one element of a list. */
  interface ElementParser<T> {
    T parseElement() throws ParseException;
  }

  public abstract Token getToken(int index);

  public abstract Token getNextToken();

  public abstract SqlNode FullQuery() throws ParseException;

  SqlToken peekToken() {
    return (SqlToken) getToken(1);
  }

  SqlToken getPreviousToken() {
    return (SqlToken) getToken(0);
  }

  /** Returns the text from {@code first} to the last consumed token. */
  String getTextFrom(SqlToken first) {
    return sourceText.substring(first.startOffset, getPreviousToken().endOffset);
  }

  SqlToken readToken() {
    return (SqlToken) getNextToken();
  }

  /** Returns true if the next tokens are {@code keywords}. */
  boolean isAt(String... keywords) {
    SqlToken token = peekToken();
    for (String keyword : keywords) {
      if (!token.matches(keyword)) {
        return false;
      }
      token = token.getNext();
    }
    return true;
  }

  /** QUALIFY is not reserved. It starts a clause if what follows it cannot follow an alias. */
  boolean isAtQualify() {
    if (!isAt("qualify")) {
      return false;
    }
    SqlToken next = peekToken().getNext();
    if (next.matches("(")) {
      SqlToken separator = next.getNext().getNext();
      return !separator.matches(",") && !separator.matches(")");
    }
    return next.isIdentifier()
        || next.category == Category.NUMBER
        || next.category == Category.PARAMETER
        || next.matches("not")
        || next.matches("case");
  }

  /** Returns true at the end of a statement. */
  boolean isAtEnd() {
    return isAt(";") || peekToken().category == Category.END;
  }

  /** Consumes {@code keywords} if they are the next tokens. */
  boolean acceptTokens(String... keywords) {
    if (!isAt(keywords)) {
      return false;
    }
    for (int i = 0; i < keywords.length; i++) {
      readToken();
    }
    return true;
  }

  void expectTokens(String... keywords) throws ParseException {
    for (String keyword : keywords) {
      if (!acceptTokens(keyword)) {
        throw new ParseException();
      }
    }
  }

  /** Throws the error for an unsupported feature if {@code keywords} are the next tokens. */
  void refuseTokens(String... keywords) {
    if (isAt(keywords)) {
      throw QueryException.createUnsupported(Ascii.toUpperCase(String.join(" ", keywords)));
    }
  }

  /** Returns true if a query in parentheses is next, and not an expression or a join. */
  boolean isAtQuery() {
    SqlToken token = peekToken();
    if (!token.matches("(")) {
      return false;
    }
    token = token.getNext();
    for (int depth = 0; token.closingToken != null && depth < ConstructCall.MAX_DEPTH; depth++) {
      if (!QUERY_CONTINUATIONS.contains(token.closingToken.getNext().getKeyword())) {
        return false;
      }
      token = token.getNext();
    }
    return token.matches("select")
        || token.matches("with")
        || token.kind == QueryGrammarConstants.VALUES
        || (token.matches("table") && !token.getNext().matches("("));
  }

  SqlNode parseParenthesizedQuery() throws ParseException {
    expectTokens("(");
    SqlNode query = FullQuery();
    expectTokens(")");
    return query;
  }

  String parseIdentifier() throws ParseException {
    if (!peekToken().isIdentifier()) {
      throw new ParseException();
    }
    return readToken().image;
  }

  /** Parses an identifier at a position where a reserved word is one too. */
  String parseLabel() throws ParseException {
    return peekToken().category == Category.RESERVED_WORD ? readToken().image : parseIdentifier();
  }

  /** Parses {@code [[database.]schema.]name}. */
  QualifiedName parseQualifiedName() throws ParseException {
    QualifiedName name = new QualifiedName(null, parseIdentifier());
    for (int i = 0; i < 2 && acceptTokens("."); i++) {
      if (name.schema() != null && !name.schema().equals(QualifiedName.DATABASE_NAME)) {
        throw QueryException.createUnsupported(
            "a reference to the database or catalog \"%s\" in this position"
                .formatted(name.schema()));
      }
      name = new QualifiedName(name.name(), parseLabel());
    }
    return name;
  }

  /** Returns true at {@code catalog.schema.name}, unless the catalog is the cluster's database. */
  boolean isAtForeignName() {
    SqlToken first = peekToken();
    return first.isIdentifier()
        && !first.image.equals(QualifiedName.DATABASE_NAME)
        && first.getNext().matches(".")
        && first.getNext().getNext().getNext().matches(".");
  }

  ForeignName parseForeignName() throws ParseException {
    String catalog = parseIdentifier();
    expectTokens(".");
    String schema = parseLabel();
    expectTokens(".");
    return new ForeignName(catalog, schema, parseLabel());
  }

  String parseString() throws ParseException {
    if (peekToken().category != Category.STRING) {
      throw new ParseException();
    }
    return readToken().image;
  }

  int parseUnsignedInteger() throws ParseException {
    Integer value =
        peekToken().category == Category.NUMBER ? Ints.tryParse(peekToken().image) : null;
    if (value == null) {
      throw new ParseException();
    }
    readToken();
    return value;
  }

  <T> List<T> parseList(ElementParser<T> parser) throws ParseException {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(parser.parseElement());
    } while (acceptTokens(","));
    return elements;
  }

  <T> List<T> parseParenthesizedList(ElementParser<T> parser) throws ParseException {
    expectTokens("(");
    List<T> elements = parseList(parser);
    expectTokens(")");
    return elements;
  }

  /** Parses a list of names in parentheses, if there is one. */
  List<String> parseColumnNames() throws ParseException {
    return isAt("(") && !isAtQuery() ? parseParenthesizedList(this::parseIdentifier) : List.of();
  }

  void enterNesting() {
    if (++nestingDepth > ConstructCall.MAX_DEPTH) {
      throw ConstructCall.createDepthError();
    }
  }

  void exitNesting() {
    nestingDepth--;
  }

  static QueryException createSyntaxError(String message) {
    return new QueryException(SqlState.SYNTAX_ERROR, message);
  }

  /** Returns the options in order, or throws if a name repeats. */
  static <T> Map<String, T> collectOptions(List<Map.Entry<String, T>> entries) {
    Map<String, T> options = new LinkedHashMap<>();
    for (Map.Entry<String, T> entry : entries) {
      if (options.put(entry.getKey(), entry.getValue()) != null) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "option \"" + entry.getKey() + "\" specified more than once");
      }
    }
    return options;
  }
}
