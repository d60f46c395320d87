package io.crossdock.protocol;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.rpc.RecordCodec;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Identifies the rows of a table's data files up to a data sequence number. An append leaves the
 * version of the older files unchanged; a delete, an overwrite or a compaction of them changes it.
 *
 * @param filesHash covers each file's path, content version, deletion vector and projection
 */
public record FileSetVersion(long maxSequenceNumber, String filesHash) {
  /** Returns the version of all of {@code splits}, which are the splits of whole files. */
  public static FileSetVersion ofSplits(List<Split> splits) {
    return ofSplits(
        splits, splits.stream().mapToLong(FileSetVersion::getSequenceNumber).max().orElse(0));
  }

  /**
   * Returns the version of those of {@code splits} whose files are not newer than {@code
   * maxSequenceNumber}.
   */
  public static FileSetVersion ofSplits(List<Split> splits, long maxSequenceNumber) {
    Hasher hasher = Hashing.sha256().newHasher();
    splits.stream()
        .filter(split -> getSequenceNumber(split) <= maxSequenceNumber)
        .map(split -> ((Split.File) split).file())
        .filter(file -> file.startOffset() == 0)
        .sorted(Comparator.comparing(FileSplit::path))
        .forEach(file -> hasher.putBytes(RecordCodec.encode(extendToWholeFile(file))));
    return new FileSetVersion(maxSequenceNumber, hasher.hash().toString());
  }

  /** Returns false if the file of {@code split} was added after this version. */
  public boolean coversSplit(Split split) {
    return getSequenceNumber(split) <= maxSequenceNumber;
  }

  /** Removes what depends on the division of the file into splits. */
  private static FileSplit extendToWholeFile(FileSplit split) {
    return new FileSplit(
        split.path(),
        split.fileSizeBytes(),
        split.contentVersion(),
        0,
        split.fileSizeBytes(),
        0,
        split.deletionVector(),
        split.projection(),
        split.firstRowId(),
        split.sequenceNumber());
  }

  private static long getSequenceNumber(Split split) {
    return Objects.requireNonNullElse(((Split.File) split).file().sequenceNumber(), 0L);
  }
}
