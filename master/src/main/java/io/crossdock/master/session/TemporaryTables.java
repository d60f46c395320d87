package io.crossdock.master.session;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.catalog.TemporarySchema;
import io.crossdock.master.statement.SqlTransaction;
import io.crossdock.master.statement.StatementScope;
import io.crossdock.master.statement.StatementServices;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates a session's {@link TemporarySchema} on first use, and drops it. Not thread-safe. */
final class TemporaryTables {
  private static final Logger LOGGER = LoggerFactory.getLogger(TemporaryTables.class);

  private final StatementServices services;
  private @Nullable TemporarySchema schema;

  TemporaryTables(StatementServices services) {
    this.services = services;
  }

  boolean hasSchema() {
    return schema != null;
  }

  /** Stages the creation of the schema if {@code statement} creates a temporary table. */
  void prepareSchema(Statement statement, SqlTransaction transaction, String userName) {
    QualifiedName createdName =
        switch (statement) {
          case Statement.CreateTable create -> create.name();
          case Statement.CreateTableAs create -> create.name();
          default -> null;
        };
    if (createdName == null || !QualifiedName.TEMPORARY_SCHEMA.equals(createdName.schema())) {
      return;
    }
    if (schema == null) {
      TemporarySchema created =
          new TemporarySchema(
              TemporarySchema.generateName(),
              services.masters().getLocalName(),
              services.masters().getIncarnation());
      services
          .context()
          .log()
          .update(view -> view.put(TemporarySchema.KEYSPACE, created.name(), created));
      schema = created;
    }
    TemporarySchema current = requireNonNull(schema);
    transaction.refreshView();
    transaction.stageChange(view -> current.createIfMissing(view, userName));
  }

  /** Returns {@code scope} with the temporary tables at the start of its search path. */
  StatementScope extendScope(StatementScope scope, Statement statement) {
    if (schema == null) {
      return scope;
    }
    schema.checkRegistered(scope.transaction());
    boolean outlivesSession =
        statement instanceof Statement.CreateView
            || statement instanceof Statement.CreateMaterializedView
            || statement instanceof Statement.CreateSource
            || statement instanceof Statement.CreateSink
            || statement instanceof Statement.CreateJob;
    return scope.withTemporaryAccess(
        new StatementScope.TemporaryAccess(schema.name(), !outlivesSession));
  }

  /** Without a quorum, the tables remain until this master's incarnation ends. */
  void dropTables() {
    TemporarySchema dropped = schema;
    schema = null;
    if (dropped != null) {
      Thread.startVirtualThread(() -> {
        try {
          services.context().log().update(dropped::dropSchema);
        } catch (QueryException e) {
          LOGGER.warn("Could not drop schema {}: {}", dropped.name(), e.getMessage());
        }
      });
    }
  }
}
