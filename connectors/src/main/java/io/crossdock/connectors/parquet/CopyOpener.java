package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.storage.BlobReader;
import io.crossdock.storage.IoClass;
import java.io.IOException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Opens the file of a sorted copy. A read can wait for another worker. */
public interface CopyOpener {
  /** Makes every scan read the table's own files. */
  CopyOpener DISABLED =
      (copy, _) -> {
        throw new IOException("no reader for " + copy.location());
      };

  /** A read of 0 bytes fails if the copy is unavailable. */
  BlobReader openCopy(Blob copy, IoClass ioClass) throws IOException;

  /**
   * Returns the rows of {@code scan} from its filtered copies, or null if it can have none.
   *
   * @param scanFactory creates a scan that follows the hints of its morsels
   */
  default @Nullable SourceOperator tryScanFilteredCopies(
      PlanNode.TableScan scan,
      MorselSource morsels,
      BiFunction<PlanNode.TableScan, MorselSource, SourceOperator> scanFactory,
      OperatorContext context) {
    return null;
  }
}
