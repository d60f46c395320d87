package io.crossdock.metastore.warehouse;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WriteIntentTest {
  private final MetadataLog log = new InMemoryMetadataLog();

  @Test
  void compactionConflictsOnlyWithTheStartOfARewriteOfItsTable() {
    MetadataTransaction compaction = prepareCompaction();
    beginWrite("append", null);
    beginWrite("other rewrite", "other table");
    assertThat(log.commit(compaction)).isTrue();

    compaction = prepareCompaction();
    beginWrite("rewrite", "table");
    assertThat(log.commit(compaction)).isFalse();
    assertThat(WriteIntent.isRewriting(new MetadataTransaction(log.readSnapshot()), "table"))
        .isTrue();

    log.update(transaction -> WriteIntent.abortWrite(transaction, "rewrite"));
    assertThat(log.commit(prepareCompaction())).isTrue();
  }

  private MetadataTransaction prepareCompaction() {
    MetadataTransaction transaction = new MetadataTransaction(log.readSnapshot());
    assertThat(WriteIntent.isRewriting(transaction, "table")).isFalse();
    Garbage.addDirectory(transaction, "inputs");
    return transaction;
  }

  private void beginWrite(String writeId, @Nullable String rewrittenTableId) {
    log.update(transaction ->
        new WriteIntent(writeId, "master", 1, null, rewrittenTableId).addTo(transaction, writeId));
  }
}
