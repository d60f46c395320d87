package io.crossdock.metastore.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.stream.SourceOffsets;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DroppedSinkTest {
  /** With a start at offset 0, it would be the successor of every sink that is paused there. */
  @Test
  @SuppressWarnings("NullAway") // The codec passes null for the components that a record lacks.
  void hasUnresolvedStartIfAnEarlierReleaseStoredIt() {
    SourceOffsets end = new SourceOffsets("topic", Map.of(0, new SourceOffsets.Position(5, 0, 0)));
    DroppedSink stored =
        new DroppedSink(
            "sink", "id", "public.target", end, null, null, false, false, false, null, null, null);
    assertThat(stored.startOffsets()).isEqualTo(SourceOffsets.UNRESOLVED);
  }
}
