package io.crossdock.worker.derived;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.EntryReport;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.vector.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryStoreTest {
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({
    "29, 0, true",
    "31, 0, false",
    "600, 601, true",
    "600, 560, false",
    "3700, 3700, false"
  })
  void replacedEntryStaysForTheJobsThatCanHavePlannedToReadIt(
      long idleSeconds, long oldestJobAgeSeconds, boolean expectsEntry, @TempDir Path directory)
      throws IOException {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    EntryStore store = new EntryStore(directory.resolve("derived"), 1 << 20, () -> 0, ticker);
    EntrySpec spec =
        EntrySpec.ofCopy(
            FileSplit.ofFile("file", 1, 1, null), TableColumn.of("id", DataType.BIGINT), Set.of());
    StoredEntry entry =
        new StoredEntry.FileEntry(
            new EntryReport.Entry("entry", spec, 0), new EntryFile(store.createPath()), null, 1);
    store.addEntry(entry);
    store.markReplaced(entry);
    nowNanos += Duration.ofSeconds(idleSeconds).toNanos();
    store.deleteObsoleteEntries(Duration.ofSeconds(oldestJobAgeSeconds));
    assertThat(store.isEmpty()).isNotEqualTo(expectsEntry);
  }
}
