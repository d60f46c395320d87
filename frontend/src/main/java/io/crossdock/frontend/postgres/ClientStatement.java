package io.crossdock.frontend.postgres;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.result.PreparedStatement;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.session.Session;
import io.crossdock.master.system.PostgresType;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Statement;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The result of a Parse message. Its types are resolved when they are first needed. */
final class ClientStatement {
  private final Session session;
  private final Map<String, ClientStatement> statements;
  private final @Nullable ParsedStatement parsedStatement;
  private final List<Integer> declaredOids;
  private @Nullable PreparedStatement preparedStatement;

  /** {@code parsedStatement} is null for an empty query. */
  ClientStatement(
      Session session,
      Map<String, ClientStatement> statements,
      @Nullable ParsedStatement parsedStatement,
      List<Integer> declaredOids) {
    this.session = session;
    this.statements = statements;
    this.parsedStatement = parsedStatement;
    this.declaredOids = declaredOids;
  }

  boolean isEmpty() {
    return parsedStatement == null;
  }

  static ClientStatement getStatement(Map<String, ClientStatement> statements, String name) {
    ClientStatement statement = statements.get(name);
    if (statement == null) {
      throw new QueryException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  /** Applies PREPARE, DEALLOCATE or DISCARD ALL to the connection's statements. */
  void updateNamedStatements() {
    switch (requireNonNull(parsedStatement).statement()) {
      case Statement.DiscardAll _ -> statements.clear();
      case Statement.Deallocate(String name) -> {
        if (name == null) {
          statements.clear();
        } else {
          statements.remove(name, getStatement(statements, name));
        }
      }
      case Statement.Prepare prepare -> {
        QueryProcessor.checkNameAvailable(statements, prepare.name());
        List<Integer> oids =
            prepare.parameterTypes().stream().map(PostgresType::getParameterOid).toList();
        ClientStatement body = new ClientStatement(session, statements, prepare.body(), oids);
        body.resolveTypes();
        statements.put(prepare.name(), body);
      }
      default -> {}
    }
  }

  /** Returns whether execution sends messages, which must follow the reply to Describe. */
  boolean isCopy() {
    return parsedStatement != null
        && (parsedStatement.statement() instanceof Statement.CopyFrom
            || parsedStatement.statement() instanceof Statement.CopyTo);
  }

  boolean isQuery() {
    return parsedStatement != null && parsedStatement.statement() instanceof Statement.Query;
  }

  /** EXECUTE takes its types from the statement that it names, without a call of the session. */
  boolean isExecute() {
    return parsedStatement != null && parsedStatement.statement() instanceof Statement.Execute;
  }

  boolean hasParameters() {
    return parsedStatement != null
        && (parsedStatement.parameterCount() > 0 || !declaredOids.isEmpty());
  }

  /** Requires a statement that is not empty. */
  PreparedStatement resolveTypes() {
    ParsedStatement parsed = requireNonNull(parsedStatement);
    if (preparedStatement == null && parsed.statement() instanceof Statement.Execute execute) {
      preparedStatement =
          new PreparedStatement(
              parsed, List.of(), getStatement(statements, execute.name()).getResultColumns());
    } else if (preparedStatement == null) {
      List<@Nullable DataType> types = new ArrayList<>();
      declaredOids.forEach(oid -> types.add(PostgresType.findParameterType(oid)));
      preparedStatement = session.prepare(parsed, types);
    }
    return preparedStatement;
  }

  List<DataType> getParameterTypes() {
    return hasParameters() ? resolveTypes().parameterTypes() : List.of();
  }

  /** Returns the OID that the client declared, if any: it expects that OID to be described. */
  int getParameterOid(int index) {
    return index < declaredOids.size()
            && PostgresType.findParameterType(declaredOids.get(index)) != null
        ? declaredOids.get(index)
        : PostgresType.getOid(getParameterTypes().get(index));
  }

  @Nullable List<ResultColumn> getResultColumns() {
    return isEmpty() ? null : resolveTypes().resultColumns();
  }

  /** Starts a statement that is not empty. */
  StatementResult startExecution(List<Literal> parameters) {
    ParsedStatement parsed = requireNonNull(parsedStatement);
    StatementResult result;
    if (parsed.statement() instanceof Statement.Execute execute) {
      ClientStatement body = getStatement(statements, execute.name());
      result = body.startExecution(evaluateArguments(execute, body.getParameterTypes()));
    } else {
      result =
          preparedStatement == null
              ? session.execute(parsed)
              : session.execute(preparedStatement, parameters);
    }
    if (preparedStatement != null
        && !describeColumns(result.getColumns())
            .equals(describeColumns(preparedStatement.resultColumns()))) {
      result.close();
      throw new ChangedResultTypeException();
    }
    return result;
  }

  /** Assigns each argument to its parameter's type, and decodes its text as Bind does. */
  private List<Literal> evaluateArguments(Statement.Execute execute, List<DataType> types) {
    if (execute.arguments().size() != types.size()) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "prepared statement \"%s\" requires %d parameters, but EXECUTE supplies %d"
              .formatted(execute.name(), types.size(), execute.arguments().size()));
    } else if (types.isEmpty()) {
      return List.of();
    }
    String sql =
        IntStream.range(0, types.size())
            .mapToObj(index -> formatArgument(execute.arguments().get(index), types.get(index)))
            .collect(Collectors.joining(", ", "SELECT ", ""));
    try (StatementResult result = session.execute(session.parse(sql).getFirst())) {
      RowBatch row = result.readBatch();
      if (row == null || row.rowCount() != 1) {
        throw QueryException.createUnsupported(
            "a set-returning function in an argument of EXECUTE");
      }
      List<Literal> values = new ArrayList<>();
      for (DataType type : types) {
        ScalarValue text = ScalarValue.readRow(row.getColumn(values.size()), 0);
        values.add(
            text.isNull()
                ? Literal.ofNull(type)
                : ParameterDecoder.decodeParameter(
                    type,
                    text.toString().getBytes(StandardCharsets.UTF_8),
                    false,
                    session.getTimeZone()));
      }
      return values;
    }
  }

  /** Returns an expression whose value is the text of {@code argument} as a {@code type}. */
  private static String formatArgument(String argument, DataType type) {
    // The name of a row or map type lacks its fields.
    if (type.containsType(part -> part.kind() == TypeKind.ROW || part.kind() == TypeKind.MAP)) {
      return "(%s)::text".formatted(argument);
    }
    String value =
        "crossdock_assign_parameter(%1$s, NULL::%2$s)::%2$s"
            .formatted(argument, TypeName.formatParameterType(type));
    return type.kind() == TypeKind.TEXT ? value : value + "::text";
  }

  /** What a client caches about a column, and uses to label and decode its values. */
  private record ColumnDescription(String name, int oid, int modifier) {}

  private static List<ColumnDescription> describeColumns(@Nullable List<ResultColumn> columns) {
    return columns == null
        ? List.of()
        : columns.stream()
            .map(column ->
                new ColumnDescription(
                    column.name(),
                    PostgresType.getOid(column.type()),
                    RowEncoder.getModifier(column)))
            .toList();
  }

  /** A table has changed since the client received the statement's description. */
  static final class ChangedResultTypeException extends QueryException {
    /** pgjdbc prepares the statement again when an error names this PostgreSQL routine. */
    static final String ROUTINE_NAME = "RevalidateCachedQuery";

    ChangedResultTypeException() {
      super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
  }
}
