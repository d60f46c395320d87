package io.crossdock.sql.conversion;

import com.google.common.base.Ascii;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/** The functions whose value the planner knows, and the SQL keywords that stand for a function. */
final class SessionFunctions {
  private SessionFunctions() {}

  /** Returns a call of one of these functions, or else of a function of the registry. */
  static Expression createCall(QueryContext context, String name, List<Expression> arguments) {
    return switch (name + "/" + arguments.size()) {
      case "current_schema/0" -> getSetting(context, "current_schema", true);
      case "current_database/0", "current_catalog/0" ->
          getSetting(context, "current_database", true);
      case "version/0" ->
          Literal.ofText(
              "PostgreSQL "
                  + context.resolver.findSetting("server_version").orElse("15")
                  + " (Crossdock)");
      case "current_setting/1", "current_setting/2" -> {
        List<ScalarValue> values =
            context
                .coercions
                .convertTypes(
                    arguments,
                    List.of(DataType.TEXT, DataType.BOOLEAN).subList(0, arguments.size()))
                .stream()
                .map(argument -> context.evaluateConstant(argument, name).value())
                .toList();
        yield values.getFirst().isNull()
            ? Literal.ofNull(DataType.TEXT)
            : getSetting(
                context,
                Ascii.toLowerCase(values.getFirst().toString()),
                values.getLast() instanceof ScalarValue.BooleanValue(boolean isOptional)
                    && isOptional);
      }
      case "pg_backend_pid/0" ->
          context
              .resolver
              .findSessionId()
              .map(id -> Literal.ofLong(DataType.INTEGER, id))
              .orElse(Literal.ofNull(DataType.INTEGER));
      case "pg_cancel_backend/1", "pg_terminate_backend/1" ->
          throw QueryException.createUnsupported(
              name + " other than as a select item of a plain SELECT, before any *");
      // The second argument gives the type of a prepared statement's parameter.
      case "crossdock_assign_parameter/2" ->
          context.coercions.assignParameter(arguments.getFirst(), arguments.getLast().type());
      case "pg_typeof/1" -> Literal.ofText(TypeName.formatType(arguments.getFirst().type()));
      case "session_user/0" -> {
        if (!context.resolver.findSetting("role").orElse("none").equals("none")) {
          throw QueryException.createUnsupported("session_user after SET ROLE");
        }
        yield context.coercions.createCall("current_user", arguments);
      }
      case "current_role/0", "user/0" -> context.coercions.createCall("current_user", arguments);
      case "current_timestamp/0" -> context.coercions.createCall("now", arguments);
      case "statement_timestamp/0" ->
          context
              .resolver
              .findStatementTime()
              .<Expression>map(time ->
                  Literal.ofLong(
                      DataType.TIMESTAMPTZ, ChronoUnit.MICROS.between(Instant.EPOCH, time)))
              .orElseGet(() -> context.coercions.createCall(name, arguments));
      case "position/2" -> context.coercions.createCall("strpos", arguments);
      default -> context.coercions.createCall(name, arguments);
    };
  }

  private static Expression getSetting(QueryContext context, String name, boolean isOptional) {
    Optional<String> value = context.resolver.findSetting(name);
    if (value.isEmpty() && !isOptional) {
      throw new QueryException(
          SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }
    return value.map(Literal::ofText).orElse(Literal.ofNull(DataType.TEXT));
  }
}
