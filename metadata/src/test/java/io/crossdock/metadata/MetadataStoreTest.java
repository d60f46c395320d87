package io.crossdock.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.MetadataCommand.Outcome;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MetadataStoreTest {
  record Value(int number) {}

  private static final Keyspace<Value> VALUES = new Keyspace<>("values", Value.class);

  private final MetadataStore store = new MetadataStore();

  @Test
  void repeatedCommandAppliesOnceAlsoAfterASnapshot() {
    MetadataCommand first = buildPut("first", 1, _ -> {});
    assertThat(store.applyCommand(1, first)).isEqualTo(Outcome.COMMITTED);
    store.applyCommand(2, buildPut("second", 2, _ -> {}));

    MetadataStore restored = new MetadataStore();
    restored.importImage(store.createImage());
    assertThat(restored.applyCommand(3, first)).isEqualTo(Outcome.COMMITTED);
    assertThat(restored.getSnapshot().get(VALUES, "key")).contains(new Value(2));

    restored.applyCommand(MetadataStore.DEDUPLICATION_WINDOW + 10, buildPut("third", 3, _ -> {}));
    assertThat(restored.applyCommand(MetadataStore.DEDUPLICATION_WINDOW + 11, first))
        .isEqualTo(Outcome.EXPIRED);
    assertThat(restored.getSnapshot().get(VALUES, "key")).contains(new Value(3));
  }

  @Test
  void onlyChangedReadsConflict() {
    MetadataCommand readsKey = buildPut("a", 1, transaction -> transaction.get(VALUES, "key"));
    MetadataCommand listsKeys = buildPut("b", 2, transaction -> transaction.list(VALUES));
    MetadataCommand readsOtherKey =
        buildPut("c", 3, transaction -> transaction.get(VALUES, "other"));
    store.applyCommand(1, buildPut("concurrent", 0, _ -> {}));
    assertThat(store.applyCommand(2, readsKey)).isEqualTo(Outcome.CONFLICT);
    assertThat(store.applyCommand(3, listsKeys)).isEqualTo(Outcome.CONFLICT);
    assertThat(store.applyCommand(4, readsOtherKey)).isEqualTo(Outcome.COMMITTED);
  }

  private MetadataCommand buildPut(
      String commandId, int number, Consumer<MetadataTransaction> read) {
    MetadataTransaction transaction = new MetadataTransaction(store.getSnapshot());
    read.accept(transaction);
    transaction.put(VALUES, "key", new Value(number));
    return transaction.buildCommand(commandId);
  }
}
