package io.crossdock.master.session;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.BackgroundUpdates;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates a session's {@link TemporarySchema} on first use, and drops it. Not thread-safe. */
final class TemporaryTables {

  private final StatementServices services;
  private @Nullable TemporarySchema schema;

  TemporaryTables(StatementServices services) {
    this.services = services;
  }

  boolean hasSchema() {
    return schema != null;
  }

  /** Throws 55000 if the leader has dropped the tables. */
  void checkSchemaRegistered(MetadataView view) {
    if (schema != null) {
      schema.checkRegistered(view);
    }
  }

  /** Stages the creation of the schema if {@code statement} creates a temporary table. */
  void prepareSchema(Statement statement, SqlTransaction transaction, String userName) {
    if (!TemporarySchema.isCreationTarget(statement)) {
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

    boolean outlivesSession =
        (statement instanceof Statement.CreateView && !TemporarySchema.isCreationTarget(statement))
            || statement instanceof Statement.CreateMaterializedView
            || statement instanceof Statement.CreateSource
            || statement instanceof Statement.CreateSink
            || statement instanceof Statement.CreateKafkaSink
            || statement instanceof Statement.CreateJob;
    return scope.withTemporaryAccess(
        new StatementScope.TemporaryAccess(schema.name(), !outlivesSession));
  }

  void dropTables() {
    TemporarySchema dropped = schema;
    schema = null;
    if (dropped != null) {
      BackgroundUpdates.startUpdates(services.context().log(), List.of(dropped::dropSchema));
    }
  }
}
