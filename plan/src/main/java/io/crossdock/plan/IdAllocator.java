package io.crossdock.plan;

import io.crossdock.vector.DataType;

/** Allocates the column and scan ids of one plan. Not thread-safe. */
public final class IdAllocator {
  private int nextId;

  public Column createColumn(String name, DataType type) {
    return new Column(nextId++, name, type);
  }

  public int createScanId() {
    return nextId++;
  }
}
