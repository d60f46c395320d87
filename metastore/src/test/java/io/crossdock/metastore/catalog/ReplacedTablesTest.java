package io.crossdock.metastore.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.catalog.RestorePoint;
import io.crossdock.catalog.TableEdit;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MetadataLog;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starts with a rollback of an earlier release, which wrote no version of the restored table. */
class ReplacedTablesTest {
  private static final RestorePoint RESTORED_VERSION =
      new RestorePoint("first/metadata/1", 1, 1, Instant.EPOCH, null, null);

  private final MetadataLog log = new InMemoryMetadataLog();
  private final Relation first = createTable("first");

  private static Relation createTable(String id) {
    return new Relation(
        id,
        "public",
        "t",
        Relation.Kind.TABLE,
        "admin",
        id,
        id + "/metadata/1",
        null,
        null,
        null,
        null);
  }

  private void replaceTable(Relation replaced, Relation successor, int epochSecond) {
    log.update(transaction -> {
      ReplacedTables.addPredecessor(
          transaction, replaced, successor, Instant.ofEpochSecond(epochSecond));
      Relations.putRelation(transaction, successor);
    });
  }

  private long getStartSecond(Relation table) {
    return ReplacedTables.correctStart(log.readSnapshot(), table, RESTORED_VERSION)
        .validFrom()
        .getEpochSecond();
  }

  @BeforeEach
  void rollBackReplacement() {
    log.update(transaction -> Relations.putRelation(transaction, first));
    replaceTable(first, createTable("second"), 10);
    replaceTable(createTable("second"), first, 20);
  }

  @Test
  void keepsTheTimeOfTheRollbackThroughASecondOne() {
    replaceTable(first, createTable("third"), 30);
    replaceTable(createTable("third"), first, 40);
    RestorePoint replacedVersion =
        RESTORED_VERSION.withEnd(Instant.ofEpochSecond(30), TableEdit.Operation.REPLACE);
    assertThat(ReplacedTables.correctStart(log.readSnapshot(), first, replacedVersion).validFrom())
        .isEqualTo(Instant.ofEpochSecond(20));
  }

  @Test
  void keepsTheTimeOfTheRollbackFromItsExpiryUntilTheDrop() {
    log.update(transaction -> ReplacedTables.expireEntries(transaction, first, Instant.MAX));
    assertThat(getStartSecond(first)).isEqualTo(20);

    Relation third = createTable("third");
    replaceTable(first, third, 30);
    log.update(transaction -> Relations.dropRelation(transaction, third));
    assertThat(log.readSnapshot().list(ReplacedTables.KEYSPACE)).isEmpty();
  }
}
