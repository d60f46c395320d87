package io.crossdock.testing;

import io.crossdock.bench.query.SqlClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** A cluster as a JDBC client uses it, whether its nodes are processes or threads of the test. */
public interface SqlEndpoint {
  /** Connects as the admin. */
  Connection openConnection() throws SQLException;

  /** Runs statements in order on a new connection. */
  default void executeSql(String... statements) throws SQLException {
    try (SqlClient client = new SqlClient(this::openConnection)) {
      for (String sql : statements) {
        client.executeSql(sql);
      }
    }
  }

  /** Runs a query on a new connection. A row is its text values joined by "|"; NULL is "null". */
  default List<String> queryRows(String sql) throws SQLException {
    try (SqlClient client = new SqlClient(this::openConnection)) {
      return client.mapRows(sql, TestCluster::formatRow);
    }
  }
}
