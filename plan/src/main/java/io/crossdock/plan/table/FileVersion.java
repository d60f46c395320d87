package io.crossdock.plan.table;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A data file and the deletion vector with which a scan has read it.
 *
 * @param rowCount includes the deleted rows
 */
public record FileVersion(
    String path, long rowCount, @Nullable DeletionVectorLocation deletionVector) {
  /** No path contains this character. */
  private static final char SEPARATOR = '\0';

  /** Returns the value of {@link TableColumn#FILE_VERSION}. */
  public String formatText() {
    Joiner joiner = Joiner.on(SEPARATOR);
    return deletionVector == null
        ? joiner.join(path, rowCount)
        : joiner.join(
            path,
            rowCount,
            deletionVector.path(),
            deletionVector.offset(),
            deletionVector.length(),
            deletionVector.deletedRowCount());
  }

  public static FileVersion parseText(String text) {
    List<String> fields = Splitter.on(SEPARATOR).splitToList(text);
    return new FileVersion(
        fields.get(0),
        Long.parseLong(fields.get(1)),
        fields.size() == 2
            ? null
            : new DeletionVectorLocation(
                fields.get(2),
                Long.parseLong(fields.get(3)),
                Integer.parseInt(fields.get(4)),
                Long.parseLong(fields.get(5))));
  }
}
