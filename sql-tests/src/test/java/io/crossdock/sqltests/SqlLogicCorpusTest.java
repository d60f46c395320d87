package io.crossdock.sqltests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import com.google.common.primitives.Doubles;
import com.google.common.reflect.ClassPath;
import io.crossdock.testing.PostgresServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a sample of SQLite's sqllogictest corpus. A query counts if PostgreSQL gives the corpus's
 * result. The properties {@code crossdock.corpusFiles} and {@code crossdock.corpusQueries} select
 * other files or {@code all}, and the number of queries per file.
 */
class SqlLogicCorpusTest {
  private static final String DEFAULT_FILES =
      "select1,select2,select3,select4,select5,random/aggregates/slt_good_0,random/expr/slt_good_0,"
          + "random/groupby/slt_good_0,random/select/slt_good_0,index/between/10/slt_good_0,index/in/10/slt_good_0,index/random/10/slt_good_0,index/orderby/10/slt_good_0";
  private static final String FILES = System.getProperty("crossdock.corpusFiles", DEFAULT_FILES);
  private static final int QUERIES_PER_FILE = Integer.getInteger("crossdock.corpusQueries", 100);
  private static final Pattern SINGLE_ROW_INSERT =
      Pattern.compile("(INSERT INTO [^ ]+ VALUES) ?(\\(.*\\))");

  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static PostgresServer postgres;

  @BeforeAll
  static void startPostgres() throws IOException {
    postgres = new PostgresServer();
  }

  @AfterAll
  static void stopPostgres() throws IOException {
    if (postgres != null) {
      postgres.close();
    }
  }

  static List<String> listFiles() throws IOException {
    if (!FILES.equals("all")) {
      return List.of(FILES.split(","));
    }
    return ClassPath.from(SqlLogicCorpusTest.class.getClassLoader()).getResources().stream()
        .map(ClassPath.ResourceInfo::getResourceName)
        .filter(name -> name.startsWith("test/") && name.endsWith(".test"))
        .map(name -> name.substring("test/".length(), name.length() - ".test".length()))
        .sorted()
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void returnsExpectedResults(String name) throws IOException, SQLException {
    List<SltRecord> records =
        SltRecord.parseRecords(
            Resources.readLines(Resources.getResource("test/" + name + ".test"), UTF_8));
    long stride =
        Math.ceilDiv(records.stream().filter(SltRecord::isQuery).count(), QUERIES_PER_FILE);
    List<String> wrongAnswers = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    List<String> pendingStatements = new ArrayList<>();
    int queryIndex = 0;
    int countedQueryCount = 0;
    try (Connection connection = CLUSTER.openConnection();
        Connection oracle = postgres.openConnection()) {
      SqlCluster.useNewSchema(connection);
      SqlCluster.useNewSchema(oracle);
      for (SltRecord record : records) {
        if (!record.isQuery()) {
          if (Outcome.executeSql(oracle, record.sql()).error() == null) {
            appendStatement(pendingStatements, record.sql());
          }
        } else if (queryIndex++ % stride == 0
            && isExpected(record, Outcome.executeSql(oracle, record.sql()))) {
          pendingStatements.forEach(sql -> Outcome.requireSuccess(connection, sql));
          pendingStatements.clear();
          countedQueryCount++;
          Outcome outcome = Outcome.executeSql(connection, record.sql());
          if (!isExpected(record, outcome)) {
            (outcome.error() == null ? wrongAnswers : errors)
                .add(
                    "\nline %d: %s: %s"
                        .formatted(record.lineNumber(), record.sql(), outcome.describeError()));
          }
        }
      }
    }
    System.out.printf(
        "%s: %d queries, %d wrong answers, %d errors %s%n",
        name,
        countedQueryCount,
        wrongAnswers.size(),
        errors.size(),
        errors.stream().limit(3).toList());
    // Nine files of the corpus have no query that counts.
    assertThat(countedQueryCount > 0 || FILES.equals("all")).isTrue();
    assertThat(wrongAnswers).isEmpty();
    assertThat(errors).isEmpty();
  }

  /**
   * Drops indexes and keys, which the engine lacks, and merges INSERTs, each of which is a commit.
   */
  private static void appendStatement(List<String> statements, String sql) {
    Matcher insert = SINGLE_ROW_INSERT.matcher(sql);
    if (insert.matches()
        && !statements.isEmpty()
        && statements.getLast().startsWith(insert.group(1))) {
      statements.add(statements.removeLast() + ", " + insert.group(2));
    } else if (!sql.matches("(?s)(CREATE (UNIQUE )?|DROP )INDEX.*")) {
      statements.add(sql.replaceAll(" (PRIMARY KEY|UNIQUE)", ""));
    }
  }

  @SuppressWarnings("deprecation") // The corpus records MD5 hashes.
  private static boolean isExpected(SltRecord record, Outcome outcome) {
    String types = record.header().get(1);
    if (outcome.error() != null
        || outcome.rows().stream().anyMatch(row -> row.size() != types.length())) {
      return false;
    }
    List<String[]> rows = new ArrayList<>();
    outcome
        .rows()
        .forEach(row ->
            rows.add(
                IntStream.range(0, row.size())
                    .mapToObj(i -> formatValue(row.get(i), types.charAt(i)))
                    .toArray(String[]::new)));
    if (record.header().contains("rowsort")) {
      rows.sort(Arrays::compare);
    }
    Stream<String> valueStream = rows.stream().flatMap(Stream::of);
    List<String> values =
        (record.header().contains("valuesort") ? valueStream.sorted() : valueStream).toList();
    String text = values.stream().map(value -> value + "\n").collect(Collectors.joining());
    return record.expectedLines().equals(values)
        || record
            .expectedLines()
            .equals(
                List.of(
                    values.size() + " values hashing to " + Hashing.md5().hashString(text, UTF_8)));
  }

  private static String formatValue(String value, char type) {
    if (type == 'T'
        || !Character.isDigit(value.charAt(value.length() - 1))
        || Doubles.tryParse(value) == null) {
      return value;
    }
    return type == 'I'
        ? new BigDecimal(value).toBigInteger().toString()
        : String.format(Locale.ROOT, "%.3f", new BigDecimal(value));
  }
}
