package io.crossdock.testing.differential;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** One session on PostgreSQL and one on Crossdock, which receive the same SQL. */
public record DatabasePair(Connection postgres, Connection crossdock) implements AutoCloseable {
  public void executeSql(String sql) throws SQLException {
    executeSql(postgres, sql);
    executeSql(crossdock, sql);
  }

  public static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    try (postgres) {
      crossdock.close();
    }
  }
}
