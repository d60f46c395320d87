package io.crossdock.sql;

import io.crossdock.catalog.TableEdit;
import io.crossdock.plan.RecordField;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One parsed statement. Names are case-folded and not yet resolved. Option maps keep the order of
 * the text, and hold every value as text.
 */
public sealed interface Statement {
  /** SELECT, VALUES, TABLE or WITH. */
  record Query(ParsedQuery query) implements Statement {}

  record Explain(Statement statement, boolean isAnalyze) implements Statement {}

  record ColumnDefinition(
      String name,
      DataType type,
      boolean isNotNull,
      @Nullable TypeModifier modifier,
      @Nullable RecordField metadata) {
    public ColumnDefinition(
        String name, DataType type, boolean isNotNull, @Nullable TypeModifier modifier) {
      this(name, type, isNotNull, modifier, null);
    }

    public TableColumn toTableColumn() {
      return TableColumn.of(name, type, !isNotNull).withModifier(modifier);
    }
  }

  record CreateTable(
      QualifiedName name,
      boolean ifNotExists,
      List<ColumnDefinition> columns,
      Map<String, String> options)
      implements Statement {}

  /** A column list in the text is already part of {@code query}, which names the columns. */
  record CreateTableAs(
      QualifiedName name,
      boolean ifNotExists,
      boolean orReplace,
      Map<String, String> options,
      ParsedQuery query)
      implements Statement {}

  /**
   * INSERT INTO or INSERT OVERWRITE.
   *
   * @param columnNames the target columns; empty for all
   * @param isOverwrite whether the rows replace the whole table
   */
  record Insert(
      QualifiedName table, List<String> columnNames, boolean isOverwrite, ParsedQuery query)
      implements Statement {}

  /** An INSERT into a table of another system. */
  record InsertForeign(ForeignName table, List<String> columnNames, ParsedQuery query)
      implements Statement {}

  /** {@code secretNames} has the options of the form {@code name = SECRET secret_name}. */
  record CreateCatalog(
      String name,
      boolean ifNotExists,
      String connectorName,
      Map<String, String> options,
      Map<String, String> secretNames)
      implements Statement {}

  record DropCatalog(String name, boolean ifExists) implements Statement {}

  /** GRANT or REVOKE on whole catalogs, or on some of their tables. */
  record GrantForeign(
      boolean isRevoke,
      Set<Privilege> privileges,
      List<String> catalogNames,
      List<ForeignName> tables,
      List<String> roleNames)
      implements Statement {}

  /** What a clause of MERGE does. */
  enum RowAction {
    INSERT,
    UPDATE,
    DELETE,
    NOTHING
  }

  /**
   * UPDATE, DELETE, MERGE or INSERT ... REPLACE WHERE.
   *
   * @param sql the statement, which is parsed again for each plan, like a {@link ParsedQuery}
   */
  record ChangeRows(RowCommand command, QualifiedName table, Set<RowAction> actions, String sql)
      implements Statement {}

  /** The first keyword of a {@link ChangeRows}. */
  enum RowCommand {
    INSERT,
    UPDATE,
    DELETE,
    MERGE
  }

  record Truncate(List<QualifiedName> tables) implements Statement {}

  record CreateView(QualifiedName name, boolean orReplace, ParsedQuery query)
      implements Statement {}

  record CreateFunction(QualifiedName name, boolean orReplace, FunctionDefinition definition)
      implements Statement {}

  record DropFunction(QualifiedName name, boolean ifExists) implements Statement {}

  record CreateSchema(String name, boolean ifNotExists, @Nullable String ownerName)
      implements Statement {}

  /** The kinds of object that DROP and ALTER name. */
  enum ObjectKind {
    TABLE,
    VIEW,
    MATERIALIZED_VIEW,
    SOURCE,
    SINK,
    JOB,
    SCHEMA,
    ROLE,
    SECRET
  }

  /** The name of a job, schema, role or secret has no schema part. */
  record Drop(
      ObjectKind kind,
      List<QualifiedName> names,
      boolean ifExists,
      boolean isRestrict,
      boolean isCascade,
      boolean isForced)
      implements Statement {}

  record Rename(ObjectKind kind, QualifiedName name, String newName) implements Statement {}

  record AddColumn(ObjectKind kind, QualifiedName name, List<ColumnDefinition> columns)
      implements Statement {}

  /** An ALTER TABLE of columns. Its edits apply in order. */
  record AlterColumns(QualifiedName table, List<TableEdit.ColumnEdit> edits) implements Statement {}

  record SetOptions(ObjectKind kind, QualifiedName name, Map<String, String> options)
      implements Statement {}

  /** COMMENT on an object, or on its column {@code columnName}. A null {@code text} removes it. */
  record Comment(
      ObjectKind kind, QualifiedName name, @Nullable String columnName, @Nullable String text)
      implements Statement {}

  record SwapViews(QualifiedName name, QualifiedName otherName, boolean isForced)
      implements Statement {}

  /** {@code WATERMARK FOR column AS column - delay}. */
  record Watermark(String columnName, long delayMicros) {}

  /** {@code secretNames} has the secret of each option of the form {@code name = SECRET secret}. */
  record CreateSource(
      QualifiedName name,
      boolean ifNotExists,
      List<ColumnDefinition> columns,
      @Nullable Watermark watermark,
      List<String> primaryKey,
      Map<String, String> options,
      Map<String, String> secretNames)
      implements Statement {}

  record CreateMaterializedView(
      QualifiedName name, boolean ifNotExists, Map<String, String> options, ParsedQuery query)
      implements Statement {}

  record CreateSink(
      QualifiedName name,
      boolean ifNotExists,
      boolean orReplace,
      QualifiedName table,
      List<String> columnNames,
      Map<String, String> options,
      ParsedQuery query)
      implements Statement {}

  /** A sink into a Kafka topic. See {@link CreateSource} for {@code secretNames}. */
  record CreateKafkaSink(
      QualifiedName name,
      boolean ifNotExists,
      Map<String, String> options,
      Map<String, String> secretNames,
      ParsedQuery query)
      implements Statement {}

  /**
   * A durable job.
   *
   * @param sql the text of {@code statements}
   */
  record CreateJob(
      String name, boolean orReplace, JobTrigger trigger, String sql, List<Statement> statements)
      implements Statement {}

  /**
   * When a job runs: on a schedule, after each successful run of another job, or with neither only
   * on request.
   *
   * @param schedule a cron expression
   */
  record JobTrigger(
      @Nullable String schedule, @Nullable String timeZone, @Nullable String predecessorName) {}

  record AlterJob(String name, JobTrigger trigger) implements Statement {}

  /** {@code scheduledTime} is the text of the FOR TIMESTAMP literal. */
  record ExecuteJob(String name, @Nullable String scheduledTime) implements Statement {}

  record WaitForJob(String name) implements Statement {}

  /** REFRESH MATERIALIZED VIEW. */
  record RefreshView(QualifiedName name) implements Statement {}

  record CancelJob(String name) implements Statement {}

  record PauseJob(QualifiedName name) implements Statement {}

  record ResumeJob(QualifiedName name, boolean skipsMissingOffsets, boolean isForced)
      implements Statement {}

  /** A procedure call, whose arguments are literals. */
  record Call(QualifiedName name, List<String> arguments) implements Statement {}

  /**
   * SET or RESET. SET TIME ZONE sets {@code timezone}.
   *
   * @param name lower case; {@code all} for RESET ALL
   * @param value null for the default; a list is joined by ", "
   */
  record SetVariable(String name, @Nullable String value, boolean isLocal) implements Statement {}

  /** {@code name} is lower case; {@code all} for SHOW ALL. */
  record ShowVariable(String name) implements Statement {}

  /** {@code modes} are the settings that the transaction modes stand for. */
  record Begin(List<SetVariable> modes) implements Statement {}

  /** SET TRANSACTION or SET SESSION CHARACTERISTICS, with modes as in {@link Begin}. */
  record SetTransaction(List<SetVariable> modes) implements Statement {}

  record DiscardAll() implements Statement {}

  record Commit() implements Statement {}

  record Rollback() implements Statement {}

  record Savepoint(String name) implements Statement {}

  record ReleaseSavepoint(String name) implements Statement {}

  record RollbackToSavepoint(String name) implements Statement {}

  record DeclareCursor(String name, Query query) implements Statement {}

  /** FETCH or MOVE of at most {@code rowCount} rows. */
  record Fetch(String cursorName, long rowCount, boolean isMove) implements Statement {}

  /** CLOSE of one cursor, or of all if {@code name} is null. */
  record CloseCursor(@Nullable String name) implements Statement {}

  /** UNLISTEN *, which connection pools send. No session listens, because LISTEN is refused. */
  record UnlistenAll() implements Statement {}

  record Prepare(String name, List<DataType> parameterTypes, ParsedStatement body)
      implements Statement {}

  /** EXECUTE of a prepared statement. {@code arguments} are the texts of expressions. */
  record Execute(String name, List<String> arguments) implements Statement {}

  /**
   * A command that only affects speed in PostgreSQL, and gives a notice with {@code reason} here.
   *
   * @param checkedQueries valid if the tables and columns that the command names exist
   */
  record SkippedCommand(String commandTag, String reason, List<ParsedQuery> checkedQueries)
      implements Statement {}

  /** DEALLOCATE of one prepared statement, or of all if {@code name} is null. */
  record Deallocate(@Nullable String name) implements Statement {}

  /** A password or a secret's value, which {@code toString} omits. */
  record Credential(String value) {
    @Override
    public String toString() {
      return "(hidden)";
    }
  }

  /**
   * CREATE or ALTER ROLE. A null attribute is not given.
   *
   * @param password empty to remove the password
   * @param groupNames the roles of IN ROLE
   */
  record DefineRole(
      String name,
      boolean isCreate,
      @Nullable Boolean isSuperuser,
      @Nullable Boolean canLogin,
      @Nullable Credential password,
      List<String> groupNames,
      @Nullable Integer connectionLimit)
      implements Statement {}

  /** ALTER ROLE ... SET or RESET. */
  record SetRoleVariable(String roleName, SetVariable variable) implements Statement {}

  record CreateSecret(String name, boolean ifNotExists, Credential value) implements Statement {}

  record AlterSecret(String name, Credential value) implements Statement {}

  record FinalizeUpgrade() implements Statement {}

  /** A statement that takes effect at once, and therefore cannot be part of a transaction. */
  interface ClusterCommand {}

  /** CREATE RESOURCE GROUP, or ALTER RESOURCE GROUP ... SET. */
  record DefineResourceGroup(String name, boolean isCreate, Map<String, String> options)
      implements Statement {}

  /** DROP RESOURCE GROUP. */
  record DropResourceGroup(String name, boolean ifExists) implements Statement {}

  /** ALTER ROLE ... RESOURCE GROUP; {@code groupName} is null for NONE. */
  record AssignResourceGroup(String roleName, @Nullable String groupName) implements Statement {}

  /** ALTER TABLE, [MATERIALIZED] VIEW or SCHEMA ... OWNER TO. */
  record ChangeOwner(ObjectKind kind, QualifiedName name, String ownerName) implements Statement {}

  /** ALTER DEFAULT PRIVILEGES. The first two components are null without FOR ROLE and IN SCHEMA. */
  record AlterDefaultPrivileges(
      @Nullable String ownerName,
      @Nullable String schemaName,
      boolean isRevoke,
      Set<Privilege> privileges,
      List<String> roleNames)
      implements Statement {}

  /** BACKUP TO. */
  record Backup(String location, Map<String, String> options)
      implements Statement, ClusterCommand {}

  /** ALTER CLUSTER ADD MASTER. */
  record AddMaster(String name, String address) implements Statement, ClusterCommand {}

  /** ALTER CLUSTER DROP MASTER. */
  record DropMaster(String name) implements Statement, ClusterCommand {}

  /** USAGE and CREATE apply to schemas, and the others to relations. */
  enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE,
    USAGE,
    CREATE,
    TEMPORARY
  }

  /** What the names of a GRANT refer to. */
  enum GrantTarget {
    TABLE,
    SCHEMA,
    ALL_TABLES_IN_SCHEMA,
    DATABASE
  }

  /** GRANT or REVOKE of privileges. The role name {@code public} means every role. */
  record GrantPrivileges(
      boolean isRevoke,
      Set<Privilege> privileges,
      GrantTarget target,
      List<QualifiedName> names,
      List<String> roleNames)
      implements Statement {}

  /** GRANT or REVOKE of membership. */
  record GrantRoles(boolean isRevoke, List<String> groupNames, List<String> memberNames)
      implements Statement {}

  /**
   * COPY table FROM. Option names are in lower case.
   *
   * @param columnNames empty for all
   * @param path the server's files; for STDIN null, until the master has stored the input
   */
  record CopyFrom(
      QualifiedName table,
      List<String> columnNames,
      boolean isStdin,
      @Nullable String path,
      Map<String, String> options)
      implements Statement {}

  /** COPY TO of a table or a query. {@code path} is null for STDOUT. */
  record CopyTo(ParsedQuery query, @Nullable String path, Map<String, String> options)
      implements Statement {}
}
