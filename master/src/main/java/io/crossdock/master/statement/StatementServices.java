package io.crossdock.master.statement;

import io.crossdock.exchange.SegmentClient;
import io.crossdock.master.MasterContext;
import io.crossdock.master.catalog.WriteIntent;
import io.crossdock.master.cluster.MasterGroup;
import io.crossdock.master.job.JobRegistry;
import io.crossdock.master.system.SystemCatalog;
import org.jspecify.annotations.Nullable;

/** The parts of a master that statements use. */
public record StatementServices(
    MasterContext context,
    MasterGroup masters,
    JobRegistry jobs,
    SystemCatalog systemCatalog,
    StreamService streams,
    SegmentClient segments) {

  /** Returns the intent of a write that ends with this master process. */
  WriteIntent createIntent(String directory, @Nullable String rewrittenTableId) {
    return new WriteIntent(
        directory, masters.getLocalName(), masters.getIncarnation(), null, rewrittenTableId);
  }
}
