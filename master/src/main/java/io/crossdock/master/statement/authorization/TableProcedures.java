package io.crossdock.master.statement.authorization;

import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import java.util.Optional;
import java.util.Set;

/** The procedures that the owner of a table may call on it. */
public final class TableProcedures {
  public static final String ROLLBACK = "system.rollback_to_snapshot";
  public static final String EXPIRY = "system.expire_snapshots";

  public static final String REWRITE = "system.rewrite_data_files";

  private TableProcedures() {}

  /** Returns the table whose owner may make {@code call}. Other calls are for superusers. */
  public static Optional<QualifiedName> findOwnedTable(Statement.Call call) {
    return call.arguments().stream()
        .findFirst()
        .filter(_ -> Set.of(ROLLBACK, EXPIRY, REWRITE).contains(call.name().toString()))
        .map(SqlParser::parseName);
  }
}
