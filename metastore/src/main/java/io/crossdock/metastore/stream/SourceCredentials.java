package io.crossdock.metastore.stream;

import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;

/** Keeps the credentials of sources equal to the secrets that they name. */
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
        .forEach((sourceId, source) -> {
          if (source.options().containsValue(oldCiphertext)) {
            Map<String, String> options = new LinkedHashMap<>(source.options());
            options.replaceAll((_, value) -> value.equals(oldCiphertext) ? newCiphertext : value);
            StreamJobs.updateSource(transaction, sourceId, source.withOptions(options));
          }
        });
  }

  /** Throws 2BP01 if a source uses the secret, whose value could otherwise never be changed. */
  public static void checkSecretUnused(MetadataView view, String secretName, String ciphertext) {
    for (SourceDefinition source : view.list(StreamCatalog.SOURCES).values()) {
      if (source.options().containsValue(ciphertext)) {
        throw new QueryException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop secret \"%s\" because source \"%s\" uses it; drop the source first, or use ALTER SECRET"
                .formatted(secretName, source.name()));
      }
    }
  }
}
