package io.crossdock.protocol;

/**
 * Lets a worker detect the {@link EvictFiles} that it has missed, also those of an ended master.
 * The leader sends it on their lane, from wire version 5. One-way.
 *
 * @param previousIndex a worker with a lower index has missed deletions
 * @param index any other worker now has all deletions up to this index
 */
public record DeletionProgress(long previousIndex, long index) {}
