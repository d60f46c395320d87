package io.crossdock.faulttests.promises;

/**
 * The changes of one table, one group and one user, in the order of their execution, and the
 * outcome of each {@link CatalogProbe} after each. "#" stands for the id of these three objects.
 */
enum CatalogStep {
  CREATE(
      "CREATE TABLE $guarded_# AS SELECT 1 AS a; CREATE ROLE $group_#; CREATE USER $user_# PASSWORD 'first%s'",
      CatalogProbe.DENIED),
  GRANT_SELECT("GRANT SELECT ON $guarded_# TO $reader", "1"),
  REVOKE_SELECT("REVOKE SELECT ON $guarded_# FROM $reader", CatalogProbe.DENIED),
  CHANGE_PASSWORD("ALTER ROLE $user_# PASSWORD 'second%s'", CatalogProbe.DENIED),
  GRANT_GROUP("GRANT SELECT ON $guarded_# TO $group_#; GRANT $group_# TO $reader", "1"),
  ADD_COLUMN("ALTER TABLE $guarded_# ADD COLUMN b INTEGER", "1|null"),
  REPLACE_TABLE("CREATE OR REPLACE TABLE $guarded_# AS SELECT 2 AS c, 3 AS d, 4 AS e", "2|3|4"),
  RENAME_TABLE("ALTER TABLE $guarded_# RENAME TO $renamed_#", CatalogProbe.UNDEFINED),
  RESTORE_NAME("ALTER TABLE $renamed_# RENAME TO $guarded_#", "2|3|4"),
  REVOKE_GROUP("REVOKE $group_# FROM $reader", CatalogProbe.DENIED),
  RECREATE_USER("DROP ROLE $user_#; CREATE USER $user_# PASSWORD 'third%s'", CatalogProbe.DENIED),
  DROP("DROP TABLE $guarded_#; DROP ROLE $user_#, $group_#", CatalogProbe.UNDEFINED);

  private final String sql;
  private final String tableOutcome;

  CatalogStep(String sql, String tableOutcome) {
    this.sql = sql;
    this.tableOutcome = tableOutcome;
  }

  String formatSql(long objectId, String passwordSuffix) {
    return sql.replace("#", Long.toString(objectId)).replace("%s", passwordSuffix);
  }

  String getExpectedOutcome(CatalogProbe probe) {
    boolean isPasswordChanged = compareTo(CHANGE_PASSWORD) >= 0;
    return switch (probe) {
      case TABLE -> tableOutcome;
      case FIRST_PASSWORD -> isPasswordChanged ? CatalogProbe.DENIED : "1";
      case SECOND_PASSWORD ->
          isPasswordChanged && compareTo(RECREATE_USER) < 0 ? "1" : CatalogProbe.DENIED;
    };
  }
}
