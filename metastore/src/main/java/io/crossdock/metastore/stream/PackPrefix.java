package io.crossdock.metastore.stream;

/** Followed by a checkpoint id, {@code location} is the directory of that checkpoint's packs. */
public record PackPrefix(String location) {}
