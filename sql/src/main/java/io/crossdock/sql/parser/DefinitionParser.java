package io.crossdock.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.crossdock.catalog.Durations;
import io.crossdock.catalog.TableEdit;
import io.crossdock.plan.RecordField;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ColumnDefinition;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses CREATE, DROP and ALTER statements, after their first word. */
final class DefinitionParser {
  private static final List<String> CONSTRAINT_KEYWORDS =
      List.of(
          "primary",
          "unique",
          "check",
          "references",
          "foreign",
          "constraint",
          "default",
          "generated",
          "collate",
          "like");

  private record Option(String name, String value, boolean isSecret) {}

  private final QueryGrammar cursor;
  private final StatementParser statementParser;

  DefinitionParser(QueryGrammar cursor, StatementParser statementParser) {
    this.cursor = cursor;
    this.statementParser = statementParser;
  }

  Statement parseCreate() throws ParseException {
    if (cursor.acceptTokens("resource", "group")) {
      return new Statement.DefineResourceGroup(cursor.parseIdentifier(), true, parseOptions());
    }
    if (cursor.acceptTokens("catalog")) {
      return parseCreateCatalog();
    }
    boolean orReplace = cursor.acceptTokens("or", "replace");
    if (cursor.acceptTokens("function")) {
      return new RoutineParser(cursor).parseCreate(orReplace);
    }
    boolean isUser = cursor.isAt("user");
    boolean isTemporary = acceptTemporary();
    ObjectKind kind = parseObjectKind("CREATE");
    if (isTemporary && kind != ObjectKind.TABLE && kind != ObjectKind.VIEW) {
      throw QueryException.createUnsupported("a temporary object other than a table or view");
    }
    if (orReplace
        && kind != ObjectKind.VIEW
        && kind != ObjectKind.TABLE
        && kind != ObjectKind.JOB
        && kind != ObjectKind.SINK) {
      throw QueryException.createUnsupported("CREATE OR REPLACE " + kind.name().replace('_', ' '));
    }
    boolean ifNotExists =
        kind != ObjectKind.VIEW
            && kind != ObjectKind.JOB
            && kind != ObjectKind.ROLE
            && cursor.acceptTokens("if", "not", "exists");
    QualifiedName name = parseObjectName(kind);
    return switch (kind) {
      case TABLE ->
          parseCreateTable(isTemporary ? toTemporaryName(name) : name, ifNotExists, orReplace);
      case VIEW -> {
        List<String> columnNames = cursor.parseColumnNames();
        if (cursor.isAt("with")) {
          throw QueryException.createUnsupported("options of a view");
        }
        ParsedQuery query = parseDefiningQuery(columnNames);
        cursor.refuseTokens("with", "check", "option");
        yield new Statement.CreateView(
            isTemporary ? toTemporaryName(name) : name, orReplace, query);
      }
      case MATERIALIZED_VIEW -> {
        List<String> columnNames = cursor.parseColumnNames();
        yield new Statement.CreateMaterializedView(
            name, ifNotExists, parseOptions(), parseDefiningQuery(columnNames));
      }
      case SOURCE -> parseCreateSource(name, ifNotExists);
      case SINK -> {
        if (orReplace && ifNotExists) {
          throw new QueryException(
              SqlState.SYNTAX_ERROR, "OR REPLACE cannot be combined with IF NOT EXISTS");
        }
        if (cursor.isAt("with")) {
          if (orReplace) {
            throw QueryException.createUnsupported("CREATE OR REPLACE for a Kafka sink");
          }
          SecretOptions options = parseSecretOptions();
          yield new Statement.CreateKafkaSink(
              name,
              ifNotExists,
              options.values(),
              options.secretNames(),
              parseDefiningQuery(List.of()));
        }
        cursor.expectTokens("into");
        yield new Statement.CreateSink(
            name,
            ifNotExists,
            orReplace,
            cursor.parseQualifiedName(),
            cursor.parseColumnNames(),
            parseOptions(),
            parseDefiningQuery(List.of()));
      }
      case JOB -> parseCreateJob(name.name(), orReplace);
      case SCHEMA ->
          new Statement.CreateSchema(
              name.name(),
              ifNotExists,
              cursor.acceptTokens("authorization") ? cursor.parseIdentifier() : null);
      case ROLE -> new AccessParser(cursor).parseRole(name.name(), true, isUser ? true : null);
      case SECRET ->
          new Statement.CreateSecret(
              name.name(), ifNotExists, new AccessParser(cursor).parseSecretValue());
    };
  }

  private Statement parseCreateCatalog() throws ParseException {
    boolean ifNotExists = cursor.acceptTokens("if", "not", "exists");
    String name = cursor.parseIdentifier();
    cursor.expectTokens("using");
    String connectorName = cursor.parseIdentifier();
    SecretOptions options = parseSecretOptions();
    return new Statement.CreateCatalog(
        name, ifNotExists, connectorName, options.values(), options.secretNames());
  }

  boolean acceptTemporary() {
    return cursor.acceptTokens("temp") || cursor.acceptTokens("temporary");
  }

  static QualifiedName toTemporaryName(QualifiedName name) {
    if (name.schema() != null && !name.schema().equals(QualifiedName.TEMPORARY_SCHEMA)) {
      throw new QueryException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create a temporary relation in schema \"%s\"".formatted(name.schema()));
    }
    return new QualifiedName(QualifiedName.TEMPORARY_SCHEMA, name.name());
  }

  Statement parseDrop() throws ParseException {
    if (cursor.acceptTokens("resource", "group")) {
      boolean isOptional = cursor.acceptTokens("if", "exists");
      return new Statement.DropResourceGroup(cursor.parseLabel(), isOptional);
    }
    if (cursor.acceptTokens("catalog")) {
      boolean isOptional = cursor.acceptTokens("if", "exists");
      return new Statement.DropCatalog(cursor.parseIdentifier(), isOptional);
    }
    if (cursor.acceptTokens("function")) {
      return new RoutineParser(cursor).parseDrop();
    }
    ObjectKind kind = parseObjectKind("DROP");
    boolean ifExists = cursor.acceptTokens("if", "exists");
    List<QualifiedName> names = cursor.parseList(() -> parseObjectName(kind));
    boolean isRestrict = cursor.acceptTokens("restrict");
    return new Statement.Drop(
        kind,
        names,
        ifExists,
        isRestrict,
        !isRestrict && cursor.acceptTokens("cascade"),
        kind == ObjectKind.SINK && cursor.acceptTokens("force"));
  }

  Statement parseAlter() throws ParseException {
    if (cursor.acceptTokens("default", "privileges")) {
      return new AccessParser(cursor).parseDefaultPrivileges();
    }
    if (cursor.acceptTokens("resource", "group")) {
      String groupName = cursor.parseLabel();
      cursor.expectTokens("set");
      return new Statement.DefineResourceGroup(
          groupName,
          false,
          TokenCursor.collectOptions(
              cursor.parseParenthesizedList(() -> parseOption(false)).stream()
                  .map(option -> Map.entry(option.name(), option.value()))
                  .toList()));
    }
    if (cursor.acceptTokens("cluster", "finalize", "upgrade")) {
      return new Statement.FinalizeUpgrade();
    } else if (cursor.acceptTokens("cluster", "add", "master")) {
      String masterName = cursor.parseIdentifier();
      cursor.expectTokens("at");
      return new Statement.AddMaster(masterName, cursor.parseString());
    } else if (cursor.acceptTokens("cluster", "drop", "master")) {
      return new Statement.DropMaster(cursor.parseIdentifier());
    }
    ObjectKind kind = parseObjectKind("ALTER");
    cursor.refuseTokens("if", "exists");
    QualifiedName name = parseObjectName(kind);
    if (kind == ObjectKind.ROLE) {
      return new AccessParser(cursor).parseRole(name.name(), false, null);
    } else if (kind == ObjectKind.SECRET) {
      return new Statement.AlterSecret(name.name(), new AccessParser(cursor).parseSecretValue());
    } else if (kind == ObjectKind.JOB && (cursor.isAt("schedule") || cursor.isAt("after"))) {
      return new Statement.AlterJob(name.name(), parseJobTrigger());
    } else if (EnumSet.of(
                ObjectKind.TABLE, ObjectKind.VIEW, ObjectKind.MATERIALIZED_VIEW, ObjectKind.SCHEMA)
            .contains(kind)
        && cursor.acceptTokens("owner", "to")) {
      return new Statement.ChangeOwner(kind, name, cursor.parseIdentifier());
    } else if (cursor.acceptTokens("rename", "to")) {
      return new Statement.Rename(kind, name, cursor.parseIdentifier());
    } else if (kind == ObjectKind.TABLE && !cursor.isAt("set", "(")) {
      return new Statement.AlterColumns(name, cursor.parseList(this::parseColumnEdit));
    } else if (cursor.isAt("add")) {
      return new Statement.AddColumn(kind, name, cursor.parseList(() -> parseAddedColumn(kind)));
    } else if (kind == ObjectKind.MATERIALIZED_VIEW && cursor.acceptTokens("swap", "with")) {
      return new Statement.SwapViews(
          name, cursor.parseQualifiedName(), cursor.acceptTokens("force"));
    } else if (EnumSet.of(ObjectKind.TABLE, ObjectKind.SOURCE, ObjectKind.MATERIALIZED_VIEW)
            .contains(kind)
        && cursor.acceptTokens("set")) {
      return new Statement.SetOptions(
          kind,
          name,
          TokenCursor.collectOptions(
              cursor.parseParenthesizedList(() -> parseOption(false)).stream()
                  .map(option -> Map.entry(option.name(), option.value()))
                  .toList()));
    }
    throw createUnsupportedAction();
  }

  Statement parseComment() throws ParseException {
    if (cursor.acceptTokens("column")) {
      SqlToken first = cursor.peekToken();
      cursor.parseIdentifier();
      while (cursor.isAt(".") && cursor.peekToken().getNext().getNext().matches(".")) {
        cursor.readToken();
        cursor.parseLabel();
      }
      QualifiedName table = TextParser.parseName(cursor.getTextFrom(first));
      cursor.expectTokens(".");
      return new Statement.Comment(
          ObjectKind.TABLE, table, cursor.parseLabel(), parseCommentText());
    }
    ObjectKind kind = parseObjectKind("COMMENT ON");
    return switch (kind) {
      case TABLE, VIEW, MATERIALIZED_VIEW, SOURCE, SCHEMA ->
          new Statement.Comment(kind, parseObjectName(kind), null, parseCommentText());
      default -> throw QueryException.createUnsupported("COMMENT ON " + kind);
    };
  }

  private @Nullable String parseCommentText() throws ParseException {
    cursor.expectTokens("is");
    return cursor.acceptTokens("null") ? null : Strings.emptyToNull(cursor.parseString());
  }

  private TableEdit.ColumnEdit parseColumnEdit() throws ParseException {
    if (cursor.acceptTokens("rename")) {
      String columnName = parseEditedColumn();
      cursor.expectTokens("to");
      return new TableEdit.RenameColumn(columnName, cursor.parseIdentifier());
    } else if (cursor.acceptTokens("drop")) {
      cursor.acceptTokens("column");
      boolean ifExists = cursor.acceptTokens("if", "exists");
      String columnName = parseEditedColumn();
      if (!cursor.acceptTokens("cascade")) {
        cursor.acceptTokens("restrict");
      }
      return new TableEdit.DropColumn(columnName, ifExists);
    } else if (!cursor.acceptTokens("alter")) {
      return new TableEdit.AddColumn(parseAddedColumn(ObjectKind.TABLE).toTableColumn());
    }
    String columnName = parseEditedColumn();
    if (cursor.acceptTokens("drop", "not", "null")) {
      return new TableEdit.DropNotNull(columnName);
    } else if (!cursor.acceptTokens("type") && !cursor.acceptTokens("set", "data", "type")) {
      throw createUnsupportedAction();
    }
    TypeName type = cursor.expressionParser.typeParser.parseType();
    cursor.refuseTokens("collate");
    cursor.refuseTokens("using");
    return new TableEdit.WidenColumn(
        TableColumn.of(columnName, type.type()).withModifier(findModifier(type)));
  }

  private String parseEditedColumn() throws ParseException {
    cursor.refuseTokens("constraint");
    cursor.acceptTokens("column");
    return cursor.parseIdentifier();
  }

  private ColumnDefinition parseAddedColumn(ObjectKind kind) throws ParseException {
    if (!cursor.acceptTokens("add")) {
      throw createUnsupportedAction();
    }
    cursor.acceptTokens("column");
    cursor.refuseTokens("if", "not", "exists");
    List<List<String>> primaryKeys = new ArrayList<>();
    ColumnDefinition column =
        kind == ObjectKind.SOURCE ? parseSourceColumn(primaryKeys) : parseColumn();
    if (!primaryKeys.isEmpty()) {
      throw QueryException.createUnsupported("adding a PRIMARY KEY column");
    }
    return column;
  }

  private QueryException createUnsupportedAction() throws ParseException {
    return QueryException.createUnsupported("ALTER ... " + Ascii.toUpperCase(cursor.parseLabel()));
  }

  private ObjectKind parseObjectKind(String commandName) throws ParseException {
    if (cursor.acceptTokens("user")) {
      return ObjectKind.ROLE;
    }
    for (ObjectKind kind : ObjectKind.values()) {
      if (cursor.acceptTokens(Ascii.toLowerCase(kind.name()).split("_"))) {
        return kind;
      }
    }
    throw QueryException.createUnsupported(
        commandName + " " + Ascii.toUpperCase(cursor.parseLabel()));
  }

  private QualifiedName parseObjectName(ObjectKind kind) throws ParseException {
    if (kind == ObjectKind.SECRET) {
      return new QualifiedName(null, new AccessParser(cursor).parseSecretName());
    }
    return EnumSet.of(ObjectKind.JOB, ObjectKind.SCHEMA, ObjectKind.ROLE).contains(kind)
        ? new QualifiedName(null, cursor.parseIdentifier())
        : cursor.parseQualifiedName();
  }

  private Statement parseCreateTable(QualifiedName name, boolean ifNotExists, boolean orReplace)
      throws ParseException {
    SqlToken afterFirstName = cursor.peekToken().getNext().getNext();
    if (cursor.isAt("(") && !afterFirstName.matches(",") && !afterFirstName.matches(")")) {
      if (orReplace) {
        throw QueryException.createUnsupported("CREATE OR REPLACE TABLE without AS");
      }
      if (cursor.isAt("(", ")")) {
        throw QueryException.createUnsupported("a table without columns");
      }
      List<ColumnDefinition> columns =
          validateColumns(cursor.parseParenthesizedList(this::parseColumn));
      cursor.refuseTokens("partition", "by");
      cursor.refuseTokens("inherits");
      cursor.refuseTokens("on", "commit");
      return new Statement.CreateTable(name, ifNotExists, columns, parseOptions());
    }
    List<String> columnNames = cursor.parseColumnNames();
    cursor.refuseTokens("on", "commit");
    Map<String, String> options = parseOptions();
    ParsedQuery query = parseDefiningQuery(columnNames);
    if (!cursor.acceptTokens("with", "data") && cursor.acceptTokens("with", "no", "data")) {
      query = query.addOperation(new ParsedQuery.DiscardRows());
    }
    return new Statement.CreateTableAs(name, ifNotExists, orReplace, options, query);
  }

  private Statement parseCreateSource(QualifiedName name, boolean ifNotExists)
      throws ParseException {
    List<ColumnDefinition> columns = new ArrayList<>();
    Statement.Watermark watermark = null;
    List<List<String>> primaryKeys = new ArrayList<>();
    cursor.expectTokens("(");
    do {
      if (watermark == null && cursor.acceptTokens("watermark", "for")) {
        watermark = parseWatermark();
      } else if (cursor.acceptTokens("primary", "key")) {
        primaryKeys.add(cursor.parseParenthesizedList(cursor::parseIdentifier));
        cursor.acceptTokens("not", "enforced");
      } else {
        columns.add(parseSourceColumn(primaryKeys));
      }
    } while (cursor.acceptTokens(","));
    cursor.expectTokens(")");
    if (primaryKeys.size() > 1) {
      throw new QueryException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for source \"%s\" are not allowed".formatted(name.name()));
    }
    SecretOptions options = parseSecretOptions();
    return new Statement.CreateSource(
        name,
        ifNotExists,
        validateColumns(columns),
        watermark,
        primaryKeys.isEmpty() ? List.of() : primaryKeys.getFirst(),
        options.values(),
        options.secretNames());
  }

  private record SecretOptions(Map<String, String> values, Map<String, String> secretNames) {}

  private SecretOptions parseSecretOptions() throws ParseException {
    SecretOptions options = new SecretOptions(new LinkedHashMap<>(), new LinkedHashMap<>());
    parseOptionList(true)
        .forEach(option ->
            (option.isSecret() ? options.secretNames() : options.values())
                .put(option.name(), option.value()));
    return options;
  }

  private Statement.Watermark parseWatermark() throws ParseException {
    String columnName = cursor.parseIdentifier();
    cursor.expectTokens("as");
    if (cursor.parseIdentifier().equals(columnName)) {
      if (!cursor.acceptTokens("-")) {
        return new Statement.Watermark(columnName, 0);
      }
      if (SyntaxNodes.findConstruct(cursor.expressionParser.parseExpression())
              instanceof Construct.Constant delay
          && ValueText.parse(DataType.INTERVAL, delay.text(), ZoneOffset.UTC)
              instanceof ScalarValue.Int128Value interval
          && Durations.toMicros(interval) >= 0) {
        return new Statement.Watermark(columnName, Durations.toMicros(interval));
      }
    }
    throw QueryException.createUnsupported(
        "watermarks other than the column minus a constant, non-negative interval without months");
  }

  private Statement parseCreateJob(String name, boolean orReplace) throws ParseException {
    Statement.JobTrigger trigger = parseJobTrigger();
    cursor.expectTokens("as");
    SqlToken first = cursor.peekToken();
    if (first.category == SqlToken.Category.STRING) {
      String script = cursor.parseString();
      return new Statement.CreateJob(
          name,
          orReplace,
          trigger,
          script.strip(),
          TextParser.parseStatements(script).stream().map(ParsedStatement::statement).toList());
    }
    Statement statement = statementParser.parseStatement();
    return new Statement.CreateJob(
        name, orReplace, trigger, cursor.getTextFrom(first), List.of(statement));
  }

  private Statement.JobTrigger parseJobTrigger() throws ParseException {
    return cursor.acceptTokens("schedule")
        ? new Statement.JobTrigger(
            cursor.parseString(),
            cursor.acceptTokens("time", "zone") ? cursor.parseString() : null,
            null)
        : new Statement.JobTrigger(
            null, null, cursor.acceptTokens("after") ? cursor.parseIdentifier() : null);
  }

  List<ColumnDefinition> parseExternalColumns() throws ParseException {
    return validateColumns(cursor.parseList(() -> checkExternalColumn(parseColumn())));
  }

  private ColumnDefinition parseColumn() throws ParseException {
    ColumnDefinition column = parseTypedColumn();
    CONSTRAINT_KEYWORDS.forEach(this::refuseConstraint);
    return column;
  }

  private ColumnDefinition parseTypedColumn() throws ParseException {
    CONSTRAINT_KEYWORDS.stream().filter(Keywords::isReserved).forEach(this::refuseConstraint);
    String name = cursor.parseIdentifier();
    TypeName type = cursor.expressionParser.typeParser.parseType();
    boolean isNotNull = !cursor.acceptTokens("null") && cursor.acceptTokens("not", "null");
    return new ColumnDefinition(name, type.type(), isNotNull, findModifier(type));
  }

  private static @Nullable TypeModifier findModifier(TypeName type) {

    return type.restrictsValues() ? new TypeModifier(type.name(), type.modifier()) : null;
  }

  /** Adds the column to {@code primaryKeys} if it has that constraint. */
  private ColumnDefinition parseSourceColumn(List<List<String>> primaryKeys) throws ParseException {
    ColumnDefinition column = checkExternalColumn(parseTypedColumn());
    RecordField metadata = null;
    if (cursor.acceptTokens("metadata")) {
      String fieldName = cursor.acceptTokens("from") ? cursor.parseString() : column.name();
      metadata = TextFormat.parseChoice(Map.of("METADATA", fieldName), "METADATA", RecordField.KEY);
      cursor.acceptTokens("virtual");
    }
    if (cursor.acceptTokens("primary", "key")) {
      primaryKeys.add(List.of(column.name()));
      cursor.acceptTokens("not", "enforced");
    }
    boolean isNotNull = cursor.acceptTokens("not", "null") || column.isNotNull();
    CONSTRAINT_KEYWORDS.forEach(this::refuseConstraint);
    return new ColumnDefinition(
        column.name(), column.type(), isNotNull, column.modifier(), metadata);
  }

  /** Checks a column of a source or file, whose values are read but not stored. */
  private static ColumnDefinition checkExternalColumn(ColumnDefinition column) {
    if (column.modifier() != null && column.type().equals(DataType.TEXT)) {
      throw QueryException.createUnsupported(
          "the length of column \"%s\" of a source or file; declare it as TEXT"
              .formatted(column.name()));
    }
    return column;
  }

  private void refuseConstraint(String keyword) {
    if (cursor.isAt(keyword)) {
      throw QueryException.createUnsupported(
          Ascii.toUpperCase(keyword) + " clauses in a table definition");
    }
  }

  private static List<ColumnDefinition> validateColumns(List<ColumnDefinition> columns) {
    Set<String> names = new HashSet<>();
    for (ColumnDefinition column : columns) {
      if (!names.add(column.name())) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" specified more than once");
      }
    }
    return columns;
  }

  private ParsedQuery parseDefiningQuery(List<String> columnNames) throws ParseException {
    cursor.expectTokens("as");
    return statementParser.parseQuery().renameColumns(columnNames);
  }

  Map<String, String> parseOptions() throws ParseException {
    Map<String, String> options = new LinkedHashMap<>();
    parseOptionList(false).forEach(option -> options.put(option.name(), option.value()));
    return options;
  }

  private List<Option> parseOptionList(boolean allowsSecrets) throws ParseException {
    List<Option> options =
        cursor.acceptTokens("with")
            ? cursor.parseParenthesizedList(() -> parseOption(allowsSecrets))
            : List.of();
    return List.copyOf(
        TokenCursor.collectOptions(
                options.stream().map(option -> Map.entry(option.name(), option)).toList())
            .values());
  }

  private Option parseOption(boolean allowsSecrets) throws ParseException {
    String name =
        cursor.peekToken().category == SqlToken.Category.STRING
            ? cursor.parseString()
            : cursor.parseLabel();
    cursor.expectTokens("=");
    return allowsSecrets && cursor.acceptTokens("secret")
        ? new Option(name, new AccessParser(cursor).parseSecretName(), true)
        : new Option(name, statementParser.parseValue(), false);
  }
}
