package io.crossdock.metastore.catalog;

import io.crossdock.metadata.Keyspace;

/** The stored value of CREATE SECRET. No statement returns it. */
public record Secret(String ciphertext) {
  /** Secrets by name. */
  public static final Keyspace<Secret> KEYSPACE = new Keyspace<>("secrets", Secret.class);
}
