package io.crossdock.plan;

/** Inclusive bounds on all values of one column in one data file. No value is NULL. */
public record KeyBounds(String filePath, long rowCount, long minimum, long maximum) {}
