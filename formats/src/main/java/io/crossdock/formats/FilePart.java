package io.crossdock.formats;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.crossdock.plan.TextFormat;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStores;
import java.util.List;
import java.util.stream.LongStream;

/** A byte range of a text file. Its reader moves both offsets forward to the start of a record. */
public record FilePart(long startOffset, long endOffset) {
  public static final FilePart WHOLE_FILE = new FilePart(0, Long.MAX_VALUE);

  /** The first part must have the whole sample, and so the header. */
  private static final long MIN_LOCAL_BYTES = 8 << 20;

  /** The search for a boundary can read another 16 MB. */
  private static final long MIN_REMOTE_BYTES = 32 << 20;

  private static final long MAX_BYTES = 256 << 20;

  /** Divides {@code file} into equal parts of about {@code targetBytes}, if its format allows. */
  public static List<FilePart> divideFile(BlobInfo file, TextFormat format, long targetBytes) {
    long size = file.sizeBytes();
    long minBytes = BlobStores.isRemote(file.location()) ? MIN_REMOTE_BYTES : MIN_LOCAL_BYTES;
    if (size < 2 * minBytes
        || !TextInput.isSeekable(file.location(), format.encoding())
        || !hasUsualQuoting(format)) {
      return List.of(new FilePart(0, size));
    }
    long count =
        Math.min(size / minBytes, Math.ceilDiv(size, Math.clamp(targetBytes, 1, MAX_BYTES)));
    return LongStream.range(0, count)
        .mapToObj(i -> new FilePart(size * i / count, size * (i + 1) / count))
        .toList();
  }

  /** Returns whether the special characters are single bytes that have no other role. */
  static boolean hasUsualQuoting(TextFormat format) {
    return "\"'".contains(format.quote())
        && (format.escape().equals(format.quote()) || format.escape().equals("\\"))
        && CharMatcher.inRange((char) 1, Ascii.MAX).matchesAllOf(format.getDelimiterOrDefault());
  }
}
