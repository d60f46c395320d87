package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.IoClass;
import java.io.IOException;

/** Opens the file of a sorted copy. A read can wait for another worker. */
public interface CopyOpener {
  /** Makes every scan read the table's own files. */
  CopyOpener DISABLED =
      (copy, _) -> {
        throw new IOException("no reader for " + copy.location());
      };

  /** A read of 0 bytes fails if the copy is unavailable. */
  BlobReader openCopy(Blob copy, IoClass ioClass) throws IOException;

  /** Returns {@code morsels} with hints for the filtered copies that serve {@code scan}. */
  default MorselSource addFilteredCopies(
      PlanNode.TableScan scan, MorselSource morsels, EvaluationContext context) {
    return morsels;
  }
}
