package io.crossdock.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BackgroundUpdatesTest {
  record Value(String text) {}

  private static final Keyspace<Value> VALUES = new Keyspace<>("values", Value.class);

  @Test
  void repeatsAnUpdateUntilAQuorumConfirmsIt() throws Exception {
    MetadataLog log = new InMemoryMetadataLog();
    Iterator<SqlState> failures =
        List.of(SqlState.CANNOT_CONNECT_NOW, SqlState.STATEMENT_COMPLETION_UNKNOWN).iterator();
    BackgroundUpdates.startUpdates(
        log,
        List.of(entry -> {
          if (failures.hasNext()) {
            throw new QueryException(failures.next(), "no quorum");
          }
          entry.put(VALUES, "key", new Value("written"));
        }));
    log.watchChange(0).get();
    assertThat(log.readSnapshot().get(VALUES, "key")).contains(new Value("written"));
  }
}
