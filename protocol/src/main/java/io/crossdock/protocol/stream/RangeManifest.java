package io.crossdock.protocol.stream;

import io.crossdock.exchange.SegmentRef;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * State of the first format version, which a view's next checkpoint converts: the groups of one key
 * group whose window numbers are from {@code firstWindow} to {@code lastWindow}.
 *
 * @param keyGroupCount the view's number of key groups when the range was written
 * @param id unique within the view
 * @param base the aggregate states by window; null if the deltas hold all input
 * @param deltas the partial states, by slice, of each later checkpoint
 * @param dataFiles the view's files that hold the rows of these groups, and no others
 * @param errorFiles the error table's files for the groups whose output expression fails
 */
public record RangeManifest(
    int keyGroup,
    int keyGroupCount,
    String id,
    long firstWindow,
    long lastWindow,
    @Nullable SegmentRef base,
    List<SegmentRef> deltas,
    List<String> dataFiles,
    List<String> errorFiles) {

  /**
   * Returns the first of {@code count} key groups that can hold keys of this range. Key groups are
   * equal intervals of the keys' hashes.
   */
  public int getFirstKeyGroup(int count) {
    return keyGroup * count / keyGroupCount;
  }

  public int getLastKeyGroup(int count) {
    return Math.ceilDiv((keyGroup + 1) * count, keyGroupCount) - 1;
  }

  public List<SegmentRef> getSegments() {
    return Stream.concat(Stream.ofNullable(base), deltas.stream()).toList();
  }
}
