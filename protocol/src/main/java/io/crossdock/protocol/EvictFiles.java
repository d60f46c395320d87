package io.crossdock.protocol;

import java.util.List;

/** Tells a worker to remove deleted files and directories from its disk cache. One-way. */
public record EvictFiles(List<String> locations) {}
