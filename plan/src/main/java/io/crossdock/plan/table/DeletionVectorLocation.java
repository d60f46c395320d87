package io.crossdock.plan.table;

/** The byte range of a Puffin file that holds the deleted row positions of one data file. */
public record DeletionVectorLocation(String path, long offset, int length, long deletedRowCount) {}
