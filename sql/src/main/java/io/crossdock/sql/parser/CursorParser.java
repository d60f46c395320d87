package io.crossdock.sql.parser;

import com.google.common.primitives.Longs;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses DECLARE, FETCH, MOVE and CLOSE. */
final class CursorParser {
  private static final Set<String> SCROLL_DIRECTIONS =
      Set.of("prior", "first", "last", "absolute", "relative", "backward");

  private final QueryGrammar tokens;
  private final StatementParser statementParser;

  CursorParser(QueryGrammar tokens, StatementParser statementParser) {
    this.tokens = tokens;
    this.statementParser = statementParser;
  }

  /** Returns null if the next statement is not a cursor command. */
  @Nullable Statement parseCommand() throws ParseException {
    if (tokens.acceptTokens("declare")) {
      return parseDeclare();
    } else if (tokens.acceptTokens("fetch")) {
      return parseFetch(false);
    } else if (tokens.acceptTokens("move")) {
      return parseFetch(true);
    } else if (tokens.acceptTokens("close")) {
      return new Statement.CloseCursor(
          tokens.acceptTokens("all") ? null : tokens.parseIdentifier());
    }
    return null;
  }

  private Statement parseDeclare() throws ParseException {
    String name = tokens.parseIdentifier();
    tokens.refuseTokens("binary");
    // Every cursor is insensitive and forward-only.
    tokens.acceptTokens("insensitive");
    tokens.refuseTokens("scroll");
    tokens.acceptTokens("no", "scroll");
    tokens.expectTokens("cursor");
    tokens.refuseTokens("with", "hold");
    tokens.acceptTokens("without", "hold");
    tokens.expectTokens("for");
    return new Statement.DeclareCursor(name, new Statement.Query(statementParser.parseQuery()));
  }

  private Statement parseFetch(boolean isMove) throws ParseException {
    Long rowCount = 1L;
    if (!tokens.acceptTokens("next")) {
      tokens.acceptTokens("forward");
      if (tokens.isAt("-") || SCROLL_DIRECTIONS.contains(tokens.peekToken().getKeyword())) {
        throw QueryException.createUnsupported("a cursor direction other than NEXT and FORWARD");
      } else if (tokens.acceptTokens("all")) {
        rowCount = Long.MAX_VALUE;
      } else if (tokens.peekToken().category == SqlToken.Category.NUMBER) {
        rowCount = Longs.tryParse(tokens.readToken().image);
      }
    }
    if (rowCount == null || rowCount == 0) {
      throw QueryException.createUnsupported("a cursor row count that is not a positive integer");
    }
    if (!tokens.acceptTokens("from")) {
      tokens.acceptTokens("in");
    }
    return new Statement.Fetch(tokens.parseIdentifier(), rowCount, isMove);
  }
}
