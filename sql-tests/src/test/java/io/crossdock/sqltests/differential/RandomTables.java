package io.crossdock.sqltests.differential;

import io.crossdock.testing.differential.DatabasePair;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The tables of the random queries. Each has a key {@code k} and a nullable column of each type.
 */
final class RandomTables {
  /** Their keys repeat, and ascend from file to file: without overlap, and with it. */
  static final List<String> CLUSTERED_TABLES = List.of("ascending", "overlapping");

  private static final int CLUSTERED_FILE_COUNT = 20;
  private static final int KEYS_PER_CLUSTERED_FILE = 10;
  private static final Map<String, Integer> ROW_COUNTS =
      new TreeMap<>(Map.of("vacant", 0, "tiny", 6, "small", 25, "medium", 120, "large", 5_000));
  private static final int FILES_PER_TABLE = 3;

  private RandomTables() {}

  static List<Term> getColumns(String alias) {
    return Stream.concat(
            Stream.of(new Term(alias + "k", ValueType.INTEGER)),
            Stream.of(ValueType.values())
                .map(type -> new Term(alias + "c_" + type.name().toLowerCase(Locale.ROOT), type)))
        .toList();
  }

  static void createTables(DatabasePair pair, long seed) throws SQLException {
    Random random = new Random(seed);
    for (Map.Entry<String, Integer> table : ROW_COUNTS.entrySet()) {
      createTable(pair, table.getKey());
      int rowCount = table.getValue();
      for (int file = 0; file < FILES_PER_TABLE && rowCount > 0; file++) {
        insertRows(
            pair,
            table.getKey(),
            IntStream.range(
                file * rowCount / FILES_PER_TABLE, (file + 1) * rowCount / FILES_PER_TABLE),
            random);
      }
    }
    for (String name : CLUSTERED_TABLES) {
      createTable(pair, name);
      int keySpan = KEYS_PER_CLUSTERED_FILE * (1 + CLUSTERED_TABLES.indexOf(name));
      for (int file = 0; file < CLUSTERED_FILE_COUNT; file++) {
        int firstKey = (file - 2) * KEYS_PER_CLUSTERED_FILE;
        insertRows(
            pair,
            name,
            IntStream.of(random.ints(15, firstKey, firstKey + keySpan).toArray()),
            random);
      }
    }
    createSkewedTable(pair);
  }

  /**
   * Nine in ten rows have the same values in three columns, and its files have deletion vectors.
   */
  private static void createSkewedTable(DatabasePair pair) throws SQLException {
    createTable(pair, "skewed");
    DatabasePair.executeSql(
        pair.crossdock(),
        "ALTER TABLE skewed SET (sorted_by = 'k', update_mode = 'merge-on-read')");
    pair.executeSql("INSERT INTO skewed SELECT * FROM large WHERE k < 3000");
    pair.executeSql("UPDATE skewed SET c_integer = 1, c_bigint = 1, c_text = 'a' WHERE k % 10 > 0");
    pair.executeSql("DELETE FROM skewed WHERE k % 97 = 3");
  }

  private static void createTable(DatabasePair pair, String name) throws SQLException {
    String columns =
        getColumns("").stream()
            .map(column -> column.sql() + " " + column.type().sqlName)
            .collect(Collectors.joining(", "));
    pair.executeSql("CREATE TABLE %s (%s)".formatted(name, columns));
  }

  private static void insertRows(DatabasePair pair, String name, IntStream keys, Random random)
      throws SQLException {
    String rows =
        keys.mapToObj(key ->
                Stream.of(ValueType.values())
                    .map(type -> type.createLiteral(random, 0.15))
                    .collect(Collectors.joining(", ", "(" + key + ", ", ")")))
            .collect(Collectors.joining(", "));
    pair.executeSql("INSERT INTO %s VALUES %s".formatted(name, rows));
  }
}
