package io.crossdock.worker.derived;

import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.protocol.derived.EntrySpec;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One file of an {@link EntryStore}. */
sealed interface StoredEntry {
  String getId();

  long getSizeBytes();

  /** The saving of one use, divided by the cost of the build. */
  double getGainRatio();

  void deleteFile() throws IOException;

  /** A key index or a copy of rows of one data file. {@code index} is null for a copy. */
  record FileEntry(
      EntryReport.Entry description, EntryFile file, @Nullable KeyIndex index, double gainRatio)
      implements StoredEntry {
    EntrySpec getSpec() {
      return description.spec();
    }

    boolean isFilteredCopy() {
      return getSpec().kind() == EntrySpec.Kind.FILTERED_COPY;
    }

    @Override
    public String getId() {
      return file.getId();
    }

    @Override
    public long getSizeBytes() {
      return file.getSizeBytes();
    }

    @Override
    public double getGainRatio() {
      return gainRatio;
    }

    @Override
    public void deleteFile() throws IOException {
      file.deleteFile();
    }
  }
}
