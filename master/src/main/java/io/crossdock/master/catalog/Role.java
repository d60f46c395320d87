package io.crossdock.master.catalog;

import io.crossdock.master.metadata.Keyspace;
import io.crossdock.master.session.ScramVerifier;

/** A database user. Only a superuser may read server files. */
public record Role(String name, boolean isSuperuser, ScramVerifier verifier) {
  public static final Keyspace<Role> KEYSPACE = new Keyspace<>("roles", Role.class);
}
