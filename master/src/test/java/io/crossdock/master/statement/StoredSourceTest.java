package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Source definitions that only earlier releases store. */
@Timeout(300)
class StoredSourceTest {
  private static final Keyspace<SourceDefinition> SOURCES =
      new Keyspace<>("stream_sources", SourceDefinition.class);

  @Test
  void newQueriesIgnoreTrailingSpacesOfCharColumn(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        StubKafkaBroker broker = new StubKafkaBroker();
        Session session = cluster.openSession("master-1")) {
      broker.appendEvent("{\"code\": \"a  \", \"other\": 123456789}");
      broker.appendEvent("{\"code\": \"a\", \"other\": 123456789}");
      runSql(
          session,
          "CREATE SOURCE events (code bpchar) WITH (%s)".formatted(broker.formatSourceOptions()));
      cluster.getLog("master-1").update(StoredSourceTest::storeCharColumn);

      String query = "SELECT count(*) FROM events WHERE code = 'a' GROUP BY code";
      assertThat(runSql(session, query)).containsExactly("2");
      runSql(session, "CREATE MATERIALIZED VIEW totals AS " + query);
      waitUntil(() -> !runSql(session, "TABLE totals").isEmpty());
      assertThat(runSql(session, "TABLE totals")).containsExactly("2");
    }
  }

  private static void storeCharColumn(MetadataTransaction transaction) {
    List<DataType.Field> columns = List.of(new DataType.Field("code", DataType.CHAR));
    transaction
        .list(SOURCES)
        .forEach((id, source) ->
            transaction.put(
                SOURCES,
                id,
                new SourceDefinition(source.name(), columns, null, 0, source.options())));
  }
}
