package io.crossdock.master.statement;

import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the handler of a statement. Of those with its type, the first that matches applies. */
public final class StatementHandlers {
  private static final Map<Class<?>, List<StatementHandler<?>>> HANDLERS_BY_TYPE =
      Stream.of(
              QueryHandlers.listHandlers(),
              WriteHandlers.listHandlers(),
              CatalogHandlers.listHandlers(),
              AccessHandlers.listHandlers(),
              ForeignHandlers.listHandlers(),
              JobHandlers.listHandlers(),
              ProcedureHandlers.listHandlers(),
              ClusterHandlers.listHandlers(),
              StreamHandlers.listHandlers(),
              SessionHandlers.listHandlers())
          .flatMap(List::stream)
          .collect(Collectors.groupingBy(StatementHandler::type));

  private StatementHandlers() {}

  /** Throws 42501 unless the user of {@code scope} may run {@code statement}. */
  public static void authorizeStatement(Statement statement, StatementScope scope) {
    getHandler(statement).authorizeStatement(statement, new StatementAuthorizer(scope));
  }

  public static AuditRule getAuditRule(Statement statement) {
    return getHandler(statement).getAuditRule(statement);
  }

  /** Returns whether a read-only transaction allows {@code statement}. */
  public static boolean isReadOnly(Statement statement) {
    return getHandler(statement).isReadOnly(statement);
  }

  static Set<Class<?>> listHandledTypes() {
    return HANDLERS_BY_TYPE.keySet();
  }

  static StatementHandler<?> getHandler(Statement statement) {
    for (StatementHandler<?> handler :
        HANDLERS_BY_TYPE.getOrDefault(statement.getClass(), List.of())) {
      if (handler.matchesStatement(statement)) {
        return handler;
      }
    }
    throw new IllegalArgumentException("no handler matches " + statement.getClass());
  }
}
