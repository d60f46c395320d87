package io.crossdock.storage;

/** A stored object: its full location, size and modification time. */
public record BlobInfo(String location, long sizeBytes, long modifiedEpochMillis) {}
