package io.crossdock.master.statement.query;

import io.crossdock.exchange.SegmentClient;
import io.crossdock.master.history.ClusterHistory;
import io.crossdock.master.system.SessionDirectory;
import io.crossdock.master.system.SystemCatalog;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.derived.DerivedCatalog;
import io.crossdock.scheduler.job.JobRegistry;
import io.crossdock.scheduler.membership.MasterChanges;
import io.crossdock.scheduler.membership.MasterGroup;
import io.crossdock.streaming.StreamService;
import org.jspecify.annotations.Nullable;

/** The parts of a master that statements use. */
public record StatementServices(
    MasterContext context,
    MasterGroup masters,
    MasterChanges masterChanges,
    ClusterHistory history,
    JobRegistry jobs,
    SystemCatalog systemCatalog,
    SessionDirectory sessions,
    StreamService streams,
    SegmentClient segments,
    DerivedCatalog derivedCatalog,
    ScheduleClock scheduleClock) {

  /** Returns the intent of a write that ends with this master process. */
  public WriteIntent createIntent(String directory, @Nullable String rewrittenTableId) {
    return new WriteIntent(
        directory, masters.getLocalName(), masters.getIncarnation(), null, rewrittenTableId);
  }
}
