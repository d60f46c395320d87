package io.crossdock.bench.serial;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.data.Dataset;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A Crossdock cluster, which it closes. */
public final class ClusterEngine implements Engine {
  private final TargetCluster cluster;
  private final SqlClient client;
  private final @Nullable String serverDataLocation;

  public ClusterEngine(TargetCluster cluster, @Nullable String serverDataLocation) {
    this.cluster = cluster;
    this.serverDataLocation = serverDataLocation;
    client = cluster.createClient();
  }

  @Override
  public void loadDataset(Dataset dataset) throws SQLException {
    dataset.loadTables(client, serverDataLocation);
  }

  @Override
  public Execution runQuery(Query query) throws SQLException {
    TableCreation creation = TableCreation.parseStatement(query);
    if (creation != null) {
      client.executeSql("DROP TABLE IF EXISTS " + creation.tableName());
    }
    return Execution.runQuery(client, query);
  }

  @Override
  public List<Execution> runNightlyJob(NightlyJob job) {
    return job.runOnce(client);
  }

  @Override
  public void close() {
    try (cluster) {
      client.close();
    }
  }
}
