package io.crossdock.faulttests.stream;

import static io.crossdock.faulttests.stream.ReleaseArchives.checkArchive;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.ExpectedFailure;
import io.crossdock.testing.StreamFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Continues the views and sinks of {@code formats/create-text-archive.sh}. */
@Timeout(900)
class ReplannedStreamTest {
  @Test
  void givesNewEventsTheCurrentText() throws Throwable {
    checkArchive(
        "3-text",
        fixture -> {
          sendEvent(fixture);

          fixture.assertRows("SELECT label, amount FROM labels WHERE id = 3", "ab  .|0.00");
          fixture.assertRows("SELECT * FROM history WHERE id = 3", "3|ab  .|0|0|null");
          fixture.assertRows("SELECT label, region FROM regions WHERE id = 3", "ab  .|mart");
          fixture.assertRows("SELECT * FROM extremes", "1|2|cd    .");
          // These two keep their plans.
          fixture.assertRows("SELECT scan_count FROM by_label", "2");
          fixture.assertRows("SELECT DISTINCT path FROM settings", "mart, public");
        });
  }

  @Test
  @ExpectedFailure("the keys of the stored groups")
  void givesGroupKeysTheCurrentText() throws Throwable {
    checkArchive(
        "3-text",
        fixture -> {
          sendEvent(fixture);

          assertThat(fixture.queryRows("SELECT * FROM by_label"))
              .as("the keys of the stored groups")
              .containsExactly("ab  .|2");
        });
  }

  private static void sendEvent(StreamFixture fixture) throws Exception {
    fixture.sendEvents("scans", 0, "{'id': 3, 'hub_id': 1, 'short_code': 'ab', 'long_code': 'cd'}");
    fixture.waitUntilCommitted("labels", "ingest", "regions", "extremes", "by_label", "settings");
  }
}
