package io.crossdock.bench.command;

/** A set of default option values, stored in {@code presets/NAME.properties}. */
public enum Preset {
  REFERENCE,
  LARGE,
  DENSE,
  CLUSTER,
  DEMO
}
