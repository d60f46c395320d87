package io.crossdock.sql.stream;

import java.util.List;

/** A materialized view whose changes a streaming query can read. */
public record ViewInput(String outputId, List<String> columnNames, boolean isAppendOnly) {}
