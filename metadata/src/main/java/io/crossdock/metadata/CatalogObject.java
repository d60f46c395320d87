package io.crossdock.metadata;

import org.jspecify.annotations.Nullable;

/** A value that is stored under a name, which another object can take after a drop or a rename. */
public interface CatalogObject {
  /**
   * Differs from the id of every other object that has had the name. Null for a role or schema that
   * was stored without one.
   */
  @Nullable String id();
}
