package io.crossdock.streaming.offset;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.kafka.KafkaClients;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KafkaSettings;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;

/**
 * Caches one admin client per Kafka cluster and login. An evicted client is closed once every
 * caller has released it. Thread-safe.
 */
public final class AdminClients implements AutoCloseable {
  /** The keys are client properties with encrypted credentials. */
  private final Map<Map<String, Object>, Admin> clients = new HashMap<>();

  /** One occurrence for the cache, and one for each caller. */
  private final Multiset<Admin> references = HashMultiset.create();

  private final SecretCipher cipher;

  public AdminClients(SecretCipher cipher) {
    this.cipher = cipher;
  }

  SecretCipher getCipher() {
    return cipher;
  }

  /** The caller must pass the result to {@link #releaseClient}. */
  Admin acquireClient(SourceDefinition source) {
    Map<String, Object> key = KafkaSettings.createClientProperties(source);
    synchronized (this) {
      Admin cached = clients.get(key);
      if (cached != null) {
        references.add(cached);
        return cached;
      }
    }
    // The creation resolves host names, so it must not hold the lock.
    Admin created =
        KafkaClients.createAdmin(
            KafkaSettings.createClientProperties(cipher.decryptOptions(source)));
    synchronized (this) {
      references.add(created, clients.putIfAbsent(key, created) == null ? 2 : 1);
    }
    return created;
  }

  synchronized void releaseClient(Admin client) {
    if (references.remove(client, 1) == 1) {
      // Closing waits for the client's thread.
      Thread.startVirtualThread(() -> client.close(Duration.ZERO));
    }
  }

  synchronized void evictClient(Admin client) {
    if (clients.values().remove(client)) {
      releaseClient(client);
    }
  }

  /** Evicts each client that none of {@code sources} would use. */
  public synchronized void retainClients(Collection<SourceDefinition> sources) {
    Map<Map<String, Object>, Admin> unused = new HashMap<>(clients);
    sources.forEach(source -> unused.remove(KafkaSettings.createClientProperties(source)));
    unused.values().forEach(this::evictClient);
  }

  @Override
  public void close() {
    retainClients(List.of());
  }
}
