package io.crossdock.worker.derived;

import io.crossdock.connectors.bucket.BucketFile;
import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.protocol.derived.EntrySpec;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One file of an {@link EntryStore}. */
sealed interface StoredEntry {
  String getId();

  long getSizeBytes();

  /** The saving of one use, divided by the cost of the build. */
  double getGainRatio();

  void deleteFile() throws IOException;

  /** A key index or a sorted copy of one data file. {@code index} is null for a copy. */
  record FileEntry(
      EntryReport.Entry description, EntryFile file, @Nullable KeyIndex index, double gainRatio)
      implements StoredEntry {
    EntrySpec getSpec() {
      return description.spec();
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

  /** One bucket of a copy. All entries share {@code replicaBuckets}, which can change. */
  record BucketEntry(BucketFile file, Set<Integer> replicaBuckets) implements StoredEntry {
    /** Between the measured ratios in journal/derived-data.md. */
    static final double GAIN_RATIO = 0.25;

    static String formatId(String partId, int bucket) {
      return partId + "/" + bucket;
    }

    @Override
    public String getId() {
      return formatId(file.getPart().id(), file.getBucket());
    }

    @Override
    public long getSizeBytes() {
      return file.getSizeBytes();
    }

    @Override
    public double getGainRatio() {
      return replicaBuckets.contains(file.getBucket()) ? 0 : GAIN_RATIO;
    }

    @Override
    public void deleteFile() throws IOException {
      file.deleteFile();
    }
  }
}
