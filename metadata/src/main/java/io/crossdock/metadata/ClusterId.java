package io.crossdock.metadata;

import java.util.Optional;
import java.util.UUID;

/** The random id that a cluster logs at its first start. */
public record ClusterId(String value) {
  public static final Keyspace<ClusterId> KEYSPACE = new Keyspace<>("cluster", ClusterId.class);
  private static final String KEY = "id";

  public static Optional<ClusterId> findId(MetadataView view) {
    return view.get(KEYSPACE, KEY);
  }

  /** Writes the existing id again, or a new one if the log has none. */
  public static void writeId(MetadataTransaction transaction) {
    transaction.put(
        KEYSPACE,
        KEY,
        findId(transaction).orElseGet(() -> new ClusterId(UUID.randomUUID().toString())));
  }
}
