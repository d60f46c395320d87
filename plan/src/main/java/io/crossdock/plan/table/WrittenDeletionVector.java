package io.crossdock.plan.table;

/**
 * An uncommitted deletion vector. It holds every deleted row of the data file, because it replaces
 * the previous vector.
 *
 * @param fileSizeBytes the size of the whole Puffin file
 */
public record WrittenDeletionVector(
    String dataFilePath, DeletionVectorLocation location, long fileSizeBytes) {}
