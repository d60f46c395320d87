package io.crossdock.execution.state;

import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.List;

/** The columns and the order of the files of one store. The last column is the row's location. */
interface StoredLayout {
  int getStoreIndex();

  List<DataType> getStoredTypes();

  /** A lookup decodes a whole block, and each block takes 32 bytes of memory for indexes. */
  int getTargetBlockBytes();

  /**
   * Appends the {@link StateKey} of each row. Stored state is sorted by it, so it must never
   * change.
   */
  void computeStateKeys(RowBatch stored, KeyVector output);

  /** Returns the hash that selects the key group of the {@link StateKey} with these parts. */
  default long getHash(long window, long hash) {
    return hash;
  }
}
