package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.plan.table.DeletionVectorLocation;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A file of a view or of its error table, and its deleted rows. Not thread-safe. */
final class RowFile {
  private volatile StateFileManifest.RowFile manifest;
  private volatile boolean isWriting;

  /** Null while the deletion vector is not in memory. */
  private @Nullable BitSet deletedRows;

  private @Nullable CompletableFuture<BitSet> pendingRead;
  private boolean hasUnwrittenDeletions;

  RowFile(StateFileManifest.RowFile manifest) {
    this.manifest = manifest;
    deletedRows = manifest.deletionVector() == null ? new BitSet() : null;
  }

  StateFileManifest.RowFile getManifest() {
    return manifest;
  }

  Table getTable() {
    return manifest.table();
  }

  String getPath() {
    return manifest.path();
  }

  /** Starts to read the deletion vector, unless it is in memory or being read. */
  void prefetchDeletionVector(ViewSink sink) {
    if (deletedRows == null && (pendingRead == null || pendingRead.isCompletedExceptionally())) {
      pendingRead = sink.readDeletionVector(requireNonNull(manifest.deletionVector()));
    }
  }

  /** Adds the steps that read the deletion vector, unless it is in memory. */
  void addLoadSteps(ViewSink sink, StepQueue steps) {
    if (deletedRows == null) {
      prefetchDeletionVector(sink);
      CompletableFuture<BitSet> positions = requireNonNull(pendingRead);
      pendingRead = null;
      steps.addStep(Step.ofFuture(positions));
      steps.addAction(() -> deletedRows = positions.resultNow());
    }
  }

  void unloadDeletionVector() {
    pendingRead = null;
    if (!hasUnwrittenDeletions && !isWriting && manifest.deletionVector() != null) {
      deletedRows = null;
    }
  }

  BitSet getDeletedRows() {
    return requireNonNull(deletedRows, "the deletion vector is not in memory");
  }

  /** Returns false if the row was deleted already. */
  boolean deleteRow(int position) {
    if (getDeletedRows().get(position)) {
      return false;
    }
    getDeletedRows().set(position);
    hasUnwrittenDeletions = true;
    return true;
  }

  boolean hasUnwrittenDeletions() {
    return hasUnwrittenDeletions;
  }

  /** Returns a copy of the deleted rows, for the next deletion vector. */
  BitSet startWrite() {
    hasUnwrittenDeletions = false;
    isWriting = true;
    return (BitSet) getDeletedRows().clone();
  }

  /** Any thread can call this and {@link #getManifest}. */
  void finishWrite(DeletionVectorLocation location) {
    manifest = new StateFileManifest.RowFile(getTable(), getPath(), location);
    isWriting = false;
  }

  long getRetainedBytes() {
    return deletedRows == null ? 0 : deletedRows.size() / Byte.SIZE;
  }
}
