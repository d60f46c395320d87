package io.crossdock.metadata;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A single replica without durability, for tests of the log's users. */
public final class InMemoryMetadataLog implements MetadataLog {
  private final MetadataStore store = new MetadataStore();
  private long lastIndex;

  @Override
  public MetadataSnapshot getLocalSnapshot() {
    return store.getSnapshot();
  }

  @Override
  public MetadataSnapshot readSnapshot() {
    return store.getSnapshot();
  }

  @Override
  public synchronized boolean commit(MetadataTransaction transaction) {
    lastIndex++;
    return store.applyCommand(lastIndex, transaction.buildCommand("command-" + lastIndex))
        == MetadataCommand.Outcome.COMMITTED;
  }

  @Override
  public CompletableFuture<Boolean> watchChange(long index) {
    return store.watchChange(index);
  }

  @Override
  public boolean isLeader() {
    return true;
  }

  @Override
  public void addListener(Consumer<MetadataSnapshot> listener) {
    store.addListener(listener);
  }
}
