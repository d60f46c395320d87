package io.crossdock.sql.parser;

import com.google.common.base.Ascii;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.parser.SqlToken.Category;
import io.crossdock.sql.syntax.RowChange;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Parses statements, apart from those that {@link DefinitionParser} parses. */
final class StatementParser {
  static final Set<String> WRITE_COMMANDS = Set.of("insert", "update", "delete", "merge");
  private static final Set<String> UNSUPPORTED_COMMANDS =
      Set.of(
          "listen",
          "unlisten",
          "notify",
          "lock",
          "vacuum",
          "do",
          "refresh",
          "reindex",
          "cluster",
          "checkpoint");

  private final QueryGrammar cursor;

  StatementParser(QueryGrammar cursor) {
    this.cursor = cursor;
  }

  List<ParsedStatement> parseStatements() throws ParseException {
    List<ParsedStatement> statements = new ArrayList<>();
    do {
      if (!cursor.isAtEnd()) {
        statements.add(parseStatementWithText());
      }
    } while (cursor.acceptTokens(";"));
    return statements;
  }

  ParsedStatement parseStatementWithText() throws ParseException {
    SqlToken first = cursor.peekToken();
    Statement statement = parseStatement();
    return new ParsedStatement(
        cursor.getTextFrom(first), statement, cursor.expressionParser.takeParameterCount());
  }

  Statement parseStatement() throws ParseException {
    cursor.enterNesting();
    Statement statement = parseCommand();
    cursor.exitNesting();
    return statement;
  }

  ParsedQuery parseQuery() throws ParseException {
    SqlToken first = cursor.peekToken();
    cursor.FullQuery();
    return new ParsedQuery(cursor.getTextFrom(first));
  }

  /** Parses a string, a number or a word. */
  String parseValue() throws ParseException {
    String sign = cursor.acceptTokens("-") ? "-" : "";
    Category category = cursor.peekToken().category;
    return sign
        + (category == Category.STRING || category == Category.NUMBER
            ? cursor.readToken().image
            : cursor.parseLabel());
  }

  private String parseCallArgument() throws ParseException {
    if (cursor.peekToken().category != Category.PARAMETER && !cursor.isAt("(")) {
      boolean isTypeName =
          (cursor.isAt("timestamp") && !cursor.isAt("timestamp", "with"))
              || cursor.isAt("timestamptz");
      String value =
          cursor.acceptTokens("timestamp", "with", "time", "zone")
              ? cursor.parseString()
              : parseValue();
      if (isTypeName && cursor.peekToken().category == Category.STRING) {
        value = cursor.parseString();
      }
      if (cursor.isAt(",") || cursor.isAt(")") || cursor.isAtEnd()) {
        return value;
      }
    }
    throw QueryException.createUnsupported("an argument of CALL that is not a literal");
  }

  private Statement parseCommand() throws ParseException {
    if (!cursor.isAt("create", "index") && cursor.acceptTokens("create")) {
      return new DefinitionParser(cursor, this).parseCreate();
    } else if (!cursor.isAt("drop", "index") && cursor.acceptTokens("drop")) {
      return new DefinitionParser(cursor, this).parseDrop();
    } else if (cursor.acceptTokens("alter")) {
      return new DefinitionParser(cursor, this).parseAlter();
    } else if (WRITE_COMMANDS.contains(cursor.peekToken().getKeyword()) || isAtWriteAfterWith()) {
      Statement write = parseWrite();
      cursor.refuseTokens("returning");
      return write;
    } else if (cursor.isAt("grant") || cursor.isAt("revoke")) {
      return new AccessParser(cursor).parseGrant();
    } else if (cursor.acceptTokens("comment", "on")) {
      return new DefinitionParser(cursor, this).parseComment();
    } else if (cursor.acceptTokens("copy")) {
      return new CopyParser(cursor, this).parseCopy();
    } else if (cursor.acceptTokens("truncate")) {
      return parseTruncate();
    } else if (cursor.acceptTokens("explain")) {
      return parseExplain();
    } else if (cursor.acceptTokens("call")) {
      return new Statement.Call(
          cursor.parseQualifiedName(),
          cursor.acceptTokens("(", ")")
              ? List.of()
              : cursor.parseParenthesizedList(this::parseCallArgument));
    }
    Statement statement = parseJobCommand();
    if (statement == null) {
      statement = parseSessionCommand();
    }
    if (statement == null) {
      statement = new CursorParser(cursor, this).parseCommand();
    }
    if (statement == null) {
      statement = new ScriptCommandParser(cursor, this).parseCommand();
    }
    if (statement != null) {
      return statement;
    }
    String keyword = cursor.peekToken().getKeyword();
    if (UNSUPPORTED_COMMANDS.contains(keyword)) {
      throw QueryException.createUnsupported(Ascii.toUpperCase(keyword));
    }
    SqlToken first = cursor.peekToken();
    SqlNode tree = cursor.FullQuery();
    return new Statement.Query(
        SignalCalls.markSignals(new ParsedQuery(cursor.getTextFrom(first)), tree));
  }

  private Statement parseTruncate() throws ParseException {
    cursor.acceptTokens("table");
    List<QualifiedName> tables =
        cursor.parseList(() -> {
          cursor.acceptTokens("only");
          return cursor.parseQualifiedName();
        });
    // These options apply to sequences and foreign keys, which no table has.
    if (cursor.acceptTokens("restart") || cursor.acceptTokens("continue")) {
      cursor.expectTokens("identity");
    }
    if (!cursor.acceptTokens("cascade")) {
      cursor.acceptTokens("restrict");
    }
    return new Statement.Truncate(tables);
  }

  private Statement parseWrite() throws ParseException {
    SqlToken previous = cursor.getPreviousToken();
    SqlToken first = cursor.peekToken();
    String withClause = "";
    if (cursor.isAt("with")) {
      cursor.WithList();
      withClause = cursor.getTextFrom(first);
    }
    Statement insert = cursor.acceptTokens("insert") ? parseInsert(withClause) : null;
    if (insert != null) {
      return insert;
    }
    cursor.token = previous;
    RowChange change = new RowChangeParser(cursor).parseChange();
    Set<Statement.RowAction> actions = EnumSet.noneOf(Statement.RowAction.class);
    change.clauses().forEach(clause -> actions.add(clause.action()));
    if (change.newRows() != null) {
      actions.add(Statement.RowAction.INSERT);
    }
    return new Statement.ChangeRows(
        change.command(), change.table(), actions, cursor.getTextFrom(first));
  }

  private boolean isAtWriteAfterWith() {
    SqlToken token = cursor.peekToken();
    if (!token.matches("with")) {
      return false;
    }
    while (token.category != Category.END && !token.matches(";") && !token.matches("select")) {
      if (token.closingToken != null
          && WRITE_COMMANDS.contains(token.closingToken.getNext().getKeyword())) {
        return true;
      }
      token = (token.closingToken == null ? token : token.closingToken).getNext();
    }
    return false;
  }

  /** Returns null for REPLACE WHERE, which is a row change. */
  private @Nullable Statement parseInsert(String withClause) throws ParseException {
    boolean isOverwrite = cursor.acceptTokens("overwrite");
    if (!isOverwrite) {
      cursor.expectTokens("into");
    } else if (!cursor.acceptTokens("into")) {
      cursor.acceptTokens("table");
    }
    if (!isOverwrite && cursor.isAtForeignName()) {
      return parseForeignInsert(withClause);
    }
    QualifiedName table = cursor.parseQualifiedName();
    if (cursor.acceptTokens("as")) {
      // Only ON CONFLICT and RETURNING could refer to the alias.
      cursor.parseIdentifier();
    }
    List<String> columnNames = cursor.parseColumnNames();
    if (!isOverwrite && cursor.isAt("replace", "where")) {
      return null;
    }
    return new Statement.Insert(table, columnNames, isOverwrite, parseInsertedRows(withClause));
  }

  private Statement parseForeignInsert(String withClause) throws ParseException {
    ForeignName table = cursor.parseForeignName();
    List<String> columnNames = cursor.parseColumnNames();
    cursor.refuseTokens("replace", "where");
    SqlToken first = cursor.peekToken();
    ParsedQuery query = parseInsertedRows(withClause);
    for (SqlToken token = first; !token.equals(cursor.peekToken()); token = token.getNext()) {
      if (token.matches("default")) {
        throw QueryException.createUnsupported(
            "DEFAULT for a table of another catalog; omit the column from the column list");
      }
    }
    return new Statement.InsertForeign(table, columnNames, query);
  }

  private ParsedQuery parseInsertedRows(String withClause) throws ParseException {
    ParsedQuery query =
        cursor.acceptTokens("default", "values")
            ? new ParsedQuery("VALUES (DEFAULT)")
            : parseQuery();
    cursor.refuseTokens("on", "conflict");
    return withClause.isEmpty() ? query : new ParsedQuery(withClause + " (" + query.sql() + ")");
  }

  private Statement parseExplain() throws ParseException {
    boolean isAnalyze = cursor.acceptTokens("analyze") || cursor.acceptTokens("analyse");
    if (!isAnalyze && cursor.isAt("(") && !cursor.isAtQuery()) {
      isAnalyze = cursor.parseParenthesizedList(this::parseExplainOption).contains(true);
    }
    cursor.acceptTokens("verbose");
    return new Statement.Explain(parseStatement(), isAnalyze);
  }

  /** Returns true if the option enables ANALYZE. The text format has one level of detail. */
  private boolean parseExplainOption() throws ParseException {
    String name = cursor.parseLabel();
    String value = cursor.isAt(",") || cursor.isAt(")") ? "true" : parseValue();
    if (name.equals("format") && !value.equals("text")) {
      throw QueryException.createUnsupported("EXPLAIN format " + value);
    }
    return name.equals("analyze") && Set.of("true", "on", "1").contains(value);
  }

  private @Nullable Statement parseJobCommand() throws ParseException {
    if (cursor.acceptTokens("execute", "job")) {
      return new Statement.ExecuteJob(
          cursor.parseIdentifier(),
          cursor.acceptTokens("for", "timestamp") ? cursor.parseString() : null);
    } else if (cursor.acceptTokens("backup", "to")) {
      return new Statement.Backup(
          cursor.parseString(), new DefinitionParser(cursor, this).parseOptions());
    } else if (cursor.acceptTokens("wait", "for", "job")) {
      return new Statement.WaitForJob(cursor.parseIdentifier());
    } else if (cursor.acceptTokens("cancel", "job")) {
      return new Statement.CancelJob(cursor.parseIdentifier());
    } else if (cursor.acceptTokens("pause", "job")) {
      return new Statement.PauseJob(cursor.parseQualifiedName());
    } else if (cursor.acceptTokens("resume", "job")) {
      QualifiedName name = cursor.parseQualifiedName();
      boolean skipsMissingOffsets = cursor.acceptTokens("skip", "missing", "offsets");
      return new Statement.ResumeJob(name, skipsMissingOffsets, cursor.acceptTokens("force"));
    }
    return null;
  }

  private @Nullable Statement parseSessionCommand() throws ParseException {
    if (cursor.acceptTokens("set")) {
      return parseSet();
    } else if (cursor.acceptTokens("discard", "all")) {
      return new Statement.DiscardAll();
    } else if (cursor.acceptTokens("discard")) {
      throw QueryException.createUnsupported("DISCARD other than DISCARD ALL");
    } else if (cursor.acceptTokens("reset")) {
      return new Statement.SetVariable(parseVariableName(), null, false);
    } else if (cursor.acceptTokens("show", "create")) {
      return new DescriptionParser(cursor, this).parseShowCreate();
    } else if (cursor.acceptTokens("describe") || cursor.acceptTokens("desc")) {
      return new DescriptionParser(cursor, this).parseDescribe();
    } else if (cursor.acceptTokens("show")) {
      return new Statement.ShowVariable(parseVariableName());
    } else if (cursor.acceptTokens("deallocate")) {
      cursor.acceptTokens("prepare");
      return new Statement.Deallocate(cursor.acceptTokens("all") ? null : cursor.parseIdentifier());
    } else if (cursor.acceptTokens("start", "transaction") || acceptTransactionCommand("begin")) {
      return new Statement.Begin(parseTransactionModes(true));
    } else if (acceptTransactionCommand("commit") || acceptTransactionCommand("end")) {
      cursor.refuseTokens("and", "chain");
      return new Statement.Commit();
    } else if (acceptTransactionCommand("rollback") || acceptTransactionCommand("abort")) {
      if (cursor.acceptTokens("to")) {
        cursor.acceptTokens("savepoint");
        return new Statement.RollbackToSavepoint(cursor.parseIdentifier());
      }
      cursor.refuseTokens("and", "chain");
      return new Statement.Rollback();
    } else if (cursor.acceptTokens("savepoint")) {
      return new Statement.Savepoint(cursor.parseIdentifier());
    } else if (cursor.acceptTokens("release")) {
      cursor.acceptTokens("savepoint");
      return new Statement.ReleaseSavepoint(cursor.parseIdentifier());
    } else if (cursor.acceptTokens("unlisten", "*")) {
      return new Statement.UnlistenAll();
    }
    return null;
  }

  private boolean acceptTransactionCommand(String keyword) {
    return cursor.acceptTokens(keyword, "work")
        || cursor.acceptTokens(keyword, "transaction")
        || cursor.acceptTokens(keyword);
  }

  /** The modes apply to the current transaction if {@code isLocal}, and otherwise to later ones. */
  private List<Statement.SetVariable> parseTransactionModes(boolean isLocal) throws ParseException {
    String prefix = isLocal ? "transaction_" : "default_transaction_";
    List<Statement.SetVariable> modes = new ArrayList<>();
    while (!cursor.isAtEnd()) {
      cursor.refuseTokens("isolation", "level", "serializable");
      cursor.refuseTokens("snapshot");
      if (cursor.acceptTokens("read", "only")) {
        modes.add(new Statement.SetVariable(prefix + "read_only", "on", isLocal));
      } else if (cursor.acceptTokens("read", "write")) {
        modes.add(new Statement.SetVariable(prefix + "read_only", "off", isLocal));
      } else if (!cursor.acceptTokens(",")
          // As in PostgreSQL, DEFERRABLE has no effect below SERIALIZABLE.
          && !cursor.acceptTokens("not", "deferrable")
          && !cursor.acceptTokens("deferrable")) {
        modes.add(new Statement.SetVariable(prefix + "isolation", parseIsolationLevel(), isLocal));
      }
    }
    return modes;
  }

  private String parseIsolationLevel() throws ParseException {
    cursor.expectTokens("isolation", "level");
    if (cursor.acceptTokens("read", "committed")) {
      return "read committed";
    } else if (cursor.acceptTokens("read", "uncommitted")) {
      return "read uncommitted";
    }
    cursor.expectTokens("repeatable", "read");
    return "repeatable read";
  }

  private Statement parseSet() throws ParseException {
    if (cursor.acceptTokens("session", "characteristics", "as", "transaction")) {
      return new Statement.SetTransaction(parseTransactionModes(false));
    } else if (cursor.acceptTokens("transaction")) {
      return new Statement.SetTransaction(parseTransactionModes(true));
    }
    boolean isLocal = !cursor.acceptTokens("session") && cursor.acceptTokens("local");
    if (cursor.acceptTokens("role")) {
      if (!cursor.acceptTokens("=")) {
        cursor.acceptTokens("to");
      }
      return new Statement.SetVariable(
          "role", cursor.acceptTokens("default") ? null : parseValue(), isLocal);
    }
    cursor.refuseTokens("authorization");
    cursor.refuseTokens("time", "zone", "interval");
    boolean isTimeZone = cursor.isAt("time", "zone");
    String name;
    if (cursor.acceptTokens("schema")) {
      name = "search_path";
    } else if (cursor.acceptTokens("names")) {
      name = "client_encoding";
    } else {
      name = parseVariableName();
      if (!isTimeZone && !cursor.acceptTokens("=")) {
        cursor.expectTokens("to");
      }
    }
    boolean isDefault =
        cursor.acceptTokens("default") || (isTimeZone && cursor.acceptTokens("local"));
    if (isDefault) {
      return new Statement.SetVariable(name, null, isLocal);
    }
    List<String> values = cursor.parseList(this::parseValue);
    if (name.equals("search_path")) {
      values = values.stream().map(StatementParser::quoteSchemaName).toList();
    }
    return new Statement.SetVariable(name, String.join(", ", values), isLocal);
  }

  private static String quoteSchemaName(String name) {
    return name.matches("[a-z_][a-z0-9_]*") ? name : QualifiedName.quoteIdentifier(name);
  }

  private String parseVariableName() throws ParseException {
    if (cursor.acceptTokens("time", "zone")) {
      return "timezone";
    } else if (cursor.acceptTokens("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    return cursor.acceptTokens("all")
        ? "all"
        : Ascii.toLowerCase(cursor.parseQualifiedName().toString());
  }
}
