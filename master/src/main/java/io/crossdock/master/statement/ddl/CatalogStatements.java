package io.crossdock.master.statement.ddl;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableEdit;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.system.PostgresCatalog;
import io.crossdock.master.system.SystemCatalog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.catalog.Comments;
import io.crossdock.metastore.catalog.DefaultGrant;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.metastore.stream.SinkTargets;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Stages the statements that create, drop and rename schemas, tables and views. */
public final class CatalogStatements {
  private CatalogStatements() {}

  public static void createTable(
      Statement.CreateTable create, StatementScope scope, SqlTransaction transaction) {
    if (!checkCreatable(create.name(), create.ifNotExists(), scope)) {
      return;
    }
    List<TableColumn> columns =
        create.columns().stream().map(Statement.ColumnDefinition::toTableColumn).toList();
    stageTable(
        createEmptyTable(create.name(), columns, create.options(), scope),
        create.ifNotExists(),
        scope,
        transaction);
  }

  /** Stages the entry of a new table, whose directory is deleted unless the transaction commits. */
  public static void stageTable(
      Relation table, boolean ifNotExists, StatementScope scope, SqlTransaction transaction) {
    stageTable(
        table,
        scope,
        transaction,
        view -> {
          boolean isCreated =
              checkCreatable(
                  new QualifiedName(table.schemaName(), table.name()),
                  ifNotExists,
                  scope.withTransaction(view));
          if (isCreated) {
            Relations.createRelation(view, table);
          }
          return isCreated;
        });
  }

  /** {@code publisher} stores the entry of {@code table}, or returns false to discard the table. */
  static void stageTable(
      Relation table,
      StatementScope scope,
      SqlTransaction transaction,
      Predicate<MetadataTransaction> publisher) {
    transaction.beginWrite(
        table.id(), scope.services().createIntent(requireNonNull(table.directory()), null));
    transaction.refreshView();
    transaction.stageChange(view -> {
      if (view.get(WriteIntent.KEYSPACE, table.id()).isEmpty()) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not create table \"%s\": its master lost contact with the others"
                .formatted(table.name()));
      }
      if (publisher.test(view)) {
        view.remove(WriteIntent.KEYSPACE, table.id());
      } else {
        WriteIntent.abortWrite(view, table.id());
      }
    });
  }

  /** Returns false if IF NOT EXISTS finds the name in use. Throws if it cannot be created. */
  public static boolean checkCreatable(
      QualifiedName name, boolean ifNotExists, StatementScope scope) {
    String schemaName = scope.resolveCreationSchema(name);
    if (ifNotExists
        && Relations.findRelation(scope.transaction(), schemaName, name.name()).isPresent()) {
      scope.addNotice("relation \"%s\" already exists, skipping".formatted(name.name()));
      return false;
    }
    Relations.checkNameAvailable(scope.transaction(), schemaName, name.name());
    return true;
  }

  /** Writes the first metadata file of a table, and returns its entry without storing it. */
  static Relation createEmptyTable(
      QualifiedName name,
      List<TableColumn> columns,
      Map<String, String> options,
      StatementScope scope) {
    checkDistinctNames(columns.stream().map(TableColumn::name).toList());
    return createTableEntry(
        name,
        scope,
        directory ->
            scope.services().context().tableStore().createTable(directory, columns, options));
  }

  /** {@code metadataWriter} maps the new table's directory to its first metadata file. */
  public static Relation createTableEntry(
      QualifiedName name, StatementScope scope, UnaryOperator<String> metadataWriter) {
    String schemaName = scope.resolveCreationSchema(name);
    MasterContext context = scope.services().context();
    String id = UUID.randomUUID().toString();
    String directory = context.getRelationDirectory(id);
    return new Relation(
        id,
        schemaName,
        name.name(),
        Relation.Kind.TABLE,
        scope.userName(),
        directory,
        metadataWriter.apply(directory),
        null,
        null);
  }

  public static void checkDistinctNames(List<String> columnNames) {
    Set<String> seen = new HashSet<>();
    for (String name : columnNames) {
      if (!seen.add(name)) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once".formatted(name));
      }
    }
  }

  public static void truncateTable(
      QualifiedName name, StatementScope scope, SqlTransaction transaction) {
    scope.stageEdit(
        name, new TableEdit.WriteFiles(TableChange.ofOverwrite(List.of())), transaction);
  }

  public static void createView(Statement.CreateView create, StatementScope scope) {
    ViewDependencies.ResolvedView resolved = ViewDependencies.resolveView(create.query(), scope);
    List<String> columnNames = resolved.columnNames();
    checkDistinctNames(columnNames);
    String schemaName = scope.resolveCreationSchema(create.name());
    Optional<Relation> replaced =
        Relations.findRelation(scope.transaction(), schemaName, create.name().name())
            .filter(_ -> create.orReplace());
    Relation view =
        new Relation(
            UUID.randomUUID().toString(),
            schemaName,
            create.name().name(),
            Relation.Kind.VIEW,
            replaced.map(Relation::ownerName).orElse(scope.userName()),
            null,
            null,
            create.query().sql(),
            null,
            scope.settings().getValue("search_path"),
            columnNames);

    ViewBinding binding = ViewDependencies.adoptPlannedTimeZone(view, resolved.binding(), scope);
    replaced.ifPresent(existing -> {
      existing.checkKind(Relation.Kind.VIEW);
      scope.getAccessControl().checkAssumable(existing.ownerName());
      DependencyChecks.checkViewReplaceable(
          scope.getAccessControl(), scope.transaction(), existing, view, binding);
      scope
          .transaction()
          .get(Grants.KEYSPACE, existing.id())
          .ifPresent(grants -> scope.transaction().put(Grants.KEYSPACE, view.id(), grants));
      Comments.getComments(scope.transaction(), existing.id())
          .storeAs(scope.transaction(), view.id());
      Relations.dropRelation(scope.transaction(), existing);
    });
    if (replaced.isPresent()) {
      Relations.putRelation(scope.transaction(), view);
    } else {
      Relations.createRelation(scope.transaction(), view);
    }
    scope.transaction().put(ViewBinding.KEYSPACE, view.id(), binding);
  }

  public static void createSchema(Statement.CreateSchema create, StatementScope scope) {
    if (!create.name().equals(SystemCatalog.SCHEMA_NAME)
        && !TemporarySchema.isTemporaryName(create.name())
        && !PostgresCatalog.SCHEMA_NAMES.contains(create.name())
        && scope.transaction().get(Relations.SCHEMAS, create.name()).isEmpty()) {
      scope
          .transaction()
          .put(
              Relations.SCHEMAS,
              create.name(),
              new Relations.Schema(
                  create.name(),
                  Role.getRole(
                          scope.transaction(),
                          Objects.requireNonNullElse(create.ownerName(), scope.userName()))
                      .name()));
    } else {
      reportProblem(
          create.ifNotExists(),
          SqlState.DUPLICATE_SCHEMA,
          "schema \"%s\" already exists".formatted(create.name()),
          scope);
    }
  }

  /** Drops tables or views. */
  public static void dropRelations(Statement.Drop drop, StatementScope scope) {
    // After a drop, a repeated name would resolve to the next relation on the search path.
    Set<Relation> relations = new LinkedHashSet<>();
    for (QualifiedName name : drop.names()) {
      Relations.findRelation(scope.transaction(), scope.resolveSchema(name), name.name())
          .ifPresentOrElse(
              relations::add,
              () ->
                  reportProblem(
                      drop.ifExists(),
                      SqlState.UNDEFINED_TABLE,
                      "%s \"%s\" does not exist"
                          .formatted(drop.kind().name().toLowerCase(Locale.ROOT), name),
                      scope));
    }
    for (Relation relation : relations) {
      scope.getAccessControl().checkOwner(relation);
      relation.checkKind(toRelationKind(drop.kind()));
      relation.checkNotMaintained();
      SinkTargets.checkNoSink(scope.transaction(), relation);
      Relations.dropRelation(scope.transaction(), relation);
    }
  }

  public static void dropSchemas(Statement.Drop drop, StatementScope scope) {
    MetadataTransaction transaction = scope.transaction();
    for (QualifiedName name : drop.names()) {
      if (transaction.get(Relations.SCHEMAS, name.name()).isEmpty()) {
        reportProblem(
            drop.ifExists(),
            SqlState.INVALID_SCHEMA_NAME,
            "schema \"%s\" does not exist".formatted(name),
            scope);
        continue;
      }
      for (Relation relation : Relations.listRelations(transaction, List.of(name.name()))) {
        boolean isStreaming = relation.jobId() != null || relation.kind() == Relation.Kind.SOURCE;
        if (!drop.isCascade() || isStreaming) {
          throw new QueryException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop schema \"%s\" because it contains \"%s\"; %s"
                  .formatted(
                      name,
                      relation.name(),
                      isStreaming
                          ? "drop its sinks, materialized views and sources first"
                          : "use CASCADE"));
        }
        SinkTargets.checkNoSink(transaction, relation);
        Relations.dropRelation(transaction, relation);
      }
      FunctionStatements.dropFunctionsOfSchema(name.name(), drop.isCascade(), transaction);
      transaction.remove(Relations.SCHEMAS, name.name());
      DefaultGrant.removeGrants(transaction, grant -> name.name().equals(grant.schemaName()));
      transaction.remove(Grants.KEYSPACE, Grants.buildSchemaKey(name.name()));
      transaction.remove(Comments.KEYSPACE, Grants.buildSchemaKey(name.name()));
    }
  }

  /** Renames a table or a view. */
  public static void renameRelation(Statement.Rename rename, StatementScope scope) {
    Relation relation =
        Relations.getRelation(
            scope.transaction(), scope.resolveSchema(rename.name()), rename.name().name());
    // As in PostgreSQL, ALTER TABLE also renames a view.
    if (relation.kind() != Relation.Kind.VIEW) {
      relation.checkKind(toRelationKind(rename.kind()));
    }
    relation.checkNotMaintained();
    if (relation.kind() == Relation.Kind.TABLE) {
      SinkTargets.recordRename(scope.transaction(), relation, rename.newName());
    }
    Relations.renameRelation(scope.transaction(), relation, rename.newName());
  }

  /** Gives a notice if the statement has IF EXISTS or IF NOT EXISTS, and otherwise throws. */
  public static void reportProblem(
      boolean isTolerated, SqlState sqlState, String message, StatementScope scope) {
    if (!isTolerated) {
      throw new QueryException(sqlState, message);
    }
    scope.addNotice(message + ", skipping");
  }

  private static Relation.Kind toRelationKind(ObjectKind kind) {
    return kind == ObjectKind.VIEW ? Relation.Kind.VIEW : Relation.Kind.TABLE;
  }
}
