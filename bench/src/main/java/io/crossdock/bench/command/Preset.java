package io.crossdock.bench.command;

import java.util.List;

/** A set of default option values, stored in {@code presets/NAME.properties}. */
public enum Preset {
  REFERENCE,
  LARGE,
  DENSE,
  TRIAL,
  CLUSTER,
  WIDE,
  FULL,
  THOUSAND,
  DEMO;

  /** Returns the presets whose values override those of {@link #REFERENCE}, in that order. */
  public List<Preset> listOverrides() {
    return switch (this) {
      case REFERENCE -> List.of();
      case TRIAL, WIDE, FULL, THOUSAND -> List.of(CLUSTER, this);
      case LARGE, DENSE, CLUSTER, DEMO -> List.of(this);
    };
  }
}
