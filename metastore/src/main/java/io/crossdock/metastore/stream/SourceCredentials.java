package io.crossdock.metastore.stream;

import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Keeps the credentials of sources and Kafka sinks equal to the secrets that they name. */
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
            StreamJobs.updateSource(
                transaction, sourceId, replaceValue(source, oldCiphertext, newCiphertext));
          }
        });
    for (StreamOutput output : transaction.list(StreamCatalog.OUTPUTS).values()) {
      TopicTarget topic = output.spec().topic();
      if (topic != null && topic.connection().options().containsValue(oldCiphertext)) {
        TopicTarget changed =
            topic.withConnection(replaceValue(topic.connection(), oldCiphertext, newCiphertext));
        transaction.put(
            StreamCatalog.OUTPUTS,
            output.getId(),
            output.withSpec(output.spec().withTopic(changed)));
      }
    }
  }

  private static SourceDefinition replaceValue(
      SourceDefinition source, String oldValue, String newValue) {
    Map<String, String> options = new LinkedHashMap<>(source.options());
    options.replaceAll((_, value) -> value.equals(oldValue) ? newValue : value);
    return source.withOptions(options);
  }

  /**
   * Throws 2BP01 if a source or sink uses the secret, whose value could otherwise never be changed.
   */
  public static void checkSecretUnused(MetadataView view, String secretName, String ciphertext) {
    view.list(StreamCatalog.SOURCES)
        .values()
        .forEach(source -> checkOptions("source", source, secretName, ciphertext));
    view.list(StreamCatalog.OUTPUTS).values().stream()
        .flatMap(output -> Stream.ofNullable(output.spec().topic()))
        .forEach(topic -> checkOptions("sink", topic.connection(), secretName, ciphertext));
  }

  private static void checkOptions(
      String kindName, SourceDefinition definition, String secretName, String ciphertext) {
    if (definition.options().containsValue(ciphertext)) {
      throw new QueryException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop secret \"%s\" because %s \"%s\" uses it; drop the %s first, or use ALTER SECRET"
              .formatted(secretName, kindName, definition.name(), kindName));
    }
  }
}
