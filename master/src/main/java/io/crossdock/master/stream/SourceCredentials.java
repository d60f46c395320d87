package io.crossdock.master.stream;

import io.crossdock.master.job.JobLease;
import io.crossdock.master.metadata.MetadataTransaction;
import java.util.LinkedHashMap;
import java.util.Map;

/** Passes the new value of a secret to the sources that use it. */
public final class SourceCredentials {
  private SourceCredentials() {}

  /**
   * Restarts each affected job from its last checkpoint. A ciphertext has a random nonce, so it
   * identifies its secret.
   */
  public static void replaceCiphertext(
      MetadataTransaction transaction, String oldCiphertext, String newCiphertext) {
    transaction
        .list(StreamCatalog.SOURCES)
        .forEach((jobId, source) -> {
          if (source.options().containsValue(oldCiphertext)) {
            Map<String, String> options = new LinkedHashMap<>(source.options());
            options.replaceAll((_, value) -> value.equals(oldCiphertext) ? newCiphertext : value);
            transaction.put(StreamCatalog.SOURCES, jobId, source.withOptions(options));
            transaction.get(JobLease.KEYSPACE, jobId).orElseThrow().advanceEpoch(transaction);
          }
        });
  }
}
