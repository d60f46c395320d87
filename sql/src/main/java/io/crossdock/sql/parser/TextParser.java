package io.crossdock.sql.parser;

import com.google.common.base.Ascii;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Redaction;
import io.crossdock.sql.Statement;
import io.crossdock.sql.parser.SqlToken.Category;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.RowChange;
import io.crossdock.sql.syntax.SyntaxNodes;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/** The entry points of this package. Each parses a whole text or throws {@code QueryException}. */
public final class TextParser {
  private static final Set<String> CURRENT_USER_NAMES =
      Set.of("current_user", "current_role", "session_user", "user");

  private interface Production<T> {
    T parse(QueryGrammar grammar) throws ParseException;
  }

  private TextParser() {}

  public static List<ParsedStatement> parseStatements(String text) {
    return parseText(text, grammar -> new StatementParser(grammar).parseStatements());
  }

  public static QualifiedName parseName(String text) {
    return parseText(text, QueryGrammar::parseQualifiedName);
  }

  public static List<Statement.ColumnDefinition> parseColumns(String text) {
    return parseText(
        text,
        grammar ->
            new DefinitionParser(grammar, new StatementParser(grammar)).parseExternalColumns());
  }

  public static boolean usesCurrentUser(String text) {
    boolean isLabel = false;
    for (SqlToken token = Lexer.tokenize(text);
        token.category != Category.END;
        token = token.getNext()) {
      if (CURRENT_USER_NAMES.contains(token.image)
          && (token.getNext().matches("(") || (!isLabel && token.matches(token.image)))) {
        return true;
      }
      isLabel = token.matches("as") || token.matches(".");
    }
    return false;
  }

  public static Set<QualifiedName> listCalledNames(String text) {
    return parseText(
        text,
        grammar -> {
          new StatementParser(grammar).parseStatements();
          return grammar.calledNames;
        });
  }

  public static String redactLiterals(String text, Redaction redaction, boolean hidesNumbers) {
    int depth = 0;
    StringBuilder redacted = new StringBuilder();
    SqlToken previous = null;
    for (SqlToken token = Lexer.tokenize(text);
        token.category != Category.END;
        token = token.getNext()) {
      if (previous != null && previous.endOffset < token.startOffset) {
        redacted.append(' ');
      }
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      boolean isLiteral =
          token.category == Category.STRING || (hidesNumbers && token.category == Category.NUMBER);
      boolean isHidden =
          isLiteral
              ? redaction.includesLevel(depth > 0 ? Redaction.NESTED_STRINGS : Redaction.STRINGS)
              : switch (previous == null ? "" : previous.getKeyword()) {
                case "=" ->
                    redaction.includesLevel(Redaction.OPTION_VALUES) && !token.matches("secret");
                case "secret", "to" -> redaction.includesLevel(Redaction.ALL_VALUES);
                default -> false;
              };
      redacted.append(isHidden ? "'...'" : text.substring(token.startOffset, token.endOffset));
      previous = token;
    }
    return redacted.toString();
  }

  public static SqlNode parseQuery(String text) {
    return parseText(text, QueryGrammar::FullQuery);
  }

  public static SqlNode parseQuery(ParsedQuery query) {
    SqlNode tree =
        query.isTableName()
            ? parseText(
                query.sql(), grammar -> Queries.selectAll(grammar.fromParser.parseTableName()))
            : parseQuery(query.sql());
    for (ParsedQuery.Operation operation : query.operations()) {
      tree = applyOperation(operation, tree);
    }
    return tree;
  }

  private static SqlNode applyOperation(ParsedQuery.Operation operation, SqlNode tree) {
    SqlNode from = SyntaxNodes.addAlias(tree, "query");
    return switch (operation) {
      case ParsedQuery.SignalSessions signal ->
          SignalCalls.replaceByArgument(tree, signal.columnIndex());
      case ParsedQuery.RenameColumns(List<String> names) ->
          Queries.selectRenamed(from, SyntaxNodes.getAlias(from), names);
      case ParsedQuery.SelectColumns(List<String> names) ->
          Queries.createSelect(
              names.stream()
                  .<SqlNode>map(
                      name -> SyntaxNodes.createIdentifier(SyntaxNodes.getAlias(from), name))
                  .toList(),
              from);
      case ParsedQuery.DiscardRows() -> {
        SqlSelect select = Queries.selectAll(from);
        select.setFetch(SyntaxNodes.createConstant(Construct.ConstantKind.NUMBER, "0"));
        yield select;
      }
    };
  }

  public static RowChange parseRowChange(String text) {
    return parseText(text, grammar -> new RowChangeParser(grammar).parseChange());
  }

  /** Parses an expression in which {@code argumentFinder} supplies the tree of each {@code $n}. */
  public static SqlNode parseMacro(String text, IntFunction<SqlNode> argumentFinder) {
    return parseText(
        text,
        grammar -> {
          grammar.expressionParser.parameterFactory = argumentFinder;
          return grammar.expressionParser.parseExpression();
        });
  }

  private static <T> T parseText(String text, Production<T> production) {
    SqlToken firstToken = Lexer.tokenize(text);
    // The tokens are linked, so the grammar asks only for those beyond the last.
    QueryGrammar grammar =
        new QueryGrammar(() -> new SqlToken(Category.END, "", text.length(), text.length()));
    grammar.token = new SqlToken(Category.PUNCTUATION, ";", 0, 0);
    grammar.token.next = firstToken;
    grammar.sourceText = text;
    try {
      T result = production.parse(grammar);
      if (grammar.peekToken().category != Category.END) {
        throw new ParseException();
      }
      return result;
    } catch (ParseException _) {
      SqlToken token = grammar.peekToken();
      throw TokenCursor.createSyntaxError(
          token.category == Category.END
              ? "syntax error at end of input"
              : "syntax error at or near \"%s\" (line %d)"
                  .formatted(
                      Ascii.truncate(
                          text.substring(token.startOffset, token.endOffset), 100, "..."),
                      text.substring(0, token.endOffset).lines().count()));
    }
  }
}
