package io.crossdock.master.statement.ddl;

import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Comments;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.metastore.stream.SinkTargets;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.vector.QueryException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What CREATE OR REPLACE TABLE keeps of a table, and which statements discard a table's rows. */
public final class TableReplacement {
  private TableReplacement() {}

  /**
   * Stages the check for the relations of which {@code statement} discards all rows, if it does.
   */
  public static void stageDiscardCheck(
      Statement statement, StatementScope scope, SqlTransaction transaction) {
    Function<StatementScope, List<Relation>> lister = findDiscardLister(statement);
    if (lister != null) {
      transaction.stageDiscardCheck(view -> lister.apply(scope.withTransaction(view)));
    }
  }

  private static @Nullable Function<StatementScope, List<Relation>> findDiscardLister(
      Statement statement) {
    return switch (statement) {
      case Statement.Explain explain when explain.isAnalyze() ->
          findDiscardLister(explain.statement());
      case Statement.CreateTableAs create when create.orReplace() ->
          scope -> findReplacedTable(create, scope).stream().toList();
      case Statement.Insert insert when insert.isOverwrite() ->
          scope -> findRelations(List.of(insert.table()), scope);
      case Statement.Truncate truncate -> scope -> findRelations(truncate.tables(), scope);
      case Statement.Drop drop when drop.kind() == ObjectKind.TABLE ->
          scope -> findRelations(drop.names(), scope);
      case Statement.Drop drop when drop.kind() == ObjectKind.SCHEMA ->
          scope ->
              Relations.listRelations(
                  scope.transaction(), drop.names().stream().map(QualifiedName::name).toList());
      default -> null;
    };
  }

  private static List<Relation> findRelations(List<QualifiedName> names, StatementScope scope) {
    return names.stream()
        .flatMap(name ->
            Relations.findRelation(scope.transaction(), scope.resolveSchema(name), name.name())
                .stream())
        .toList();
  }

  private static Optional<Relation> findReplacedTable(
      Statement.CreateTableAs create, StatementScope scope) {
    return create.orReplace()
        ? Relations.findRelation(
            scope.transaction(), scope.resolveCreationSchema(create.name()), create.name().name())
        : Optional.empty();
  }

  /** Creates the empty table of {@code create}. Omitted options are those of the replaced table. */
  public static Relation createEmptyTable(
      Statement.CreateTableAs create, List<TableColumn> columns, StatementScope scope) {
    Map<String, String> keptOptions = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    findReplacedTable(create, scope)
        .ifPresent(replaced -> {
          checkReplaceable(scope.transaction(), replaced);
          keptOptions.putAll(scope.loadTable(replaced).getOptions());
        });
    create.options().keySet().forEach(keptOptions::remove);
    Map<String, String> options = new TreeMap<>(create.options());
    options.putAll(keptOptions);
    try {
      return CatalogStatements.createEmptyTable(create.name(), columns, options, scope);
    } catch (QueryException e) {
      throw keptOptions.isEmpty()
          ? e
          : new QueryException(
              e.getSqlState(),
              "%s; the table keeps the options %s unless WITH sets them"
                  .formatted(e.getMessage(), keptOptions),
              e);
    }
  }

  /**
   * Makes {@code replaced} a predecessor, and returns {@code table} with its owner and grants. The
   * owner of the argument {@code table} is the user of the statement.
   */
  public static Relation replaceTable(
      MetadataTransaction transaction, Relation replaced, Relation table) {
    new AccessControl(transaction, table.ownerName()).checkOwner(replaced);
    checkReplaceable(transaction, replaced);
    transaction
        .get(Grants.KEYSPACE, replaced.id())
        .ifPresent(grants -> transaction.put(Grants.KEYSPACE, table.id(), grants));
    new Comments(Comments.getComments(transaction, replaced.id()).description(), Map.of())
        .storeAs(transaction, table.id());
    Relations.removeRelation(transaction, replaced);
    ReplacedTables.addPredecessor(transaction, replaced, table, Instant.now());
    return table.withOwnerName(replaced.ownerName());
  }

  /** Replaces the table {@code name} by the new {@code table}. The user must own it. */
  public static void stageReplacement(
      QualifiedName name, Relation table, StatementScope scope, SqlTransaction transaction) {
    CatalogStatements.stageTable(
        table,
        scope,
        transaction,
        view -> {
          Relations.putRelation(
              view, replaceTable(view, scope.withTransaction(view).getWritableTable(name), table));
          return true;
        });
  }

  private static void checkReplaceable(MetadataTransaction transaction, Relation table) {
    table.checkKind(Relation.Kind.TABLE);
    table.checkNotMaintained();
    SinkTargets.checkNoSink(transaction, table);
  }
}
