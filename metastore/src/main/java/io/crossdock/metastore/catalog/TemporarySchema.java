package io.crossdock.metastore.catalog;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The schema of one session's temporary tables. The session drops it when it closes, and the leader
 * does if the incarnation of the session's master ends first.
 */
public record TemporarySchema(String name, String masterName, long masterIncarnation) {
  public static final Keyspace<TemporarySchema> KEYSPACE =
      new Keyspace<>("temporary_schemas", TemporarySchema.class);

  private static final String PREFIX = QualifiedName.TEMPORARY_SCHEMA + "_";
  private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9a-f]{32}");

  public static String generateName() {
    return PREFIX + UUID.randomUUID().toString().replace("-", "");
  }

  /** Returns whether {@code schemaName} is {@code pg_temp} or the schema of any session. */
  public static boolean isTemporaryName(String schemaName) {
    return schemaName.equals(QualifiedName.TEMPORARY_SCHEMA) || NAME.matcher(schemaName).matches();
  }

  /** Returns whether {@code statement} creates a temporary table or view. */
  public static boolean isCreationTarget(Statement statement) {
    if (statement instanceof Statement.Explain explain) {
      return explain.isAnalyze() && isCreationTarget(explain.statement());
    }
    return QualifiedName.TEMPORARY_SCHEMA.equals(
        switch (statement) {
          case Statement.CreateTable create -> create.name().schema();
          case Statement.CreateTableAs create -> create.name().schema();
          case Statement.CreateView create -> create.name().schema();
          default -> null;
        });
  }

  /** Without this check, the name of a lost table could resolve to a permanent table. */
  public void checkRegistered(MetadataView view) {
    if (view.get(KEYSPACE, name).isEmpty()) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the temporary tables of this session were dropped, because its master lost contact with the others; reconnect or run DISCARD ALL");
    }
  }

  public void createIfMissing(MetadataTransaction transaction, String ownerName) {
    checkRegistered(transaction);
    if (transaction.get(Relations.SCHEMAS, name).isEmpty()) {
      transaction.put(Relations.SCHEMAS, name, new Relations.Schema(name, ownerName));
    }
  }

  public void dropSchema(MetadataTransaction transaction) {
    transaction.remove(KEYSPACE, name);
    transaction.remove(Relations.SCHEMAS, name);
    transaction.remove(Grants.KEYSPACE, Grants.buildSchemaKey(name));
    Relations.listRelations(transaction, List.of(name))
        .forEach(relation -> Relations.dropRelation(transaction, relation));
  }

  public static void dropOrphanedSchemas(MetadataTransaction transaction) {
    for (TemporarySchema schema : transaction.getSnapshot().list(KEYSPACE).values()) {
      if (!MasterRegistration.isCurrent(transaction, schema.masterName, schema.masterIncarnation)) {
        schema.dropSchema(transaction);
      }
    }
  }
}
