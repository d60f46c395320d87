package io.crossdock.bench.query;

/** A statement with the name of its template and its class, such as short, medium or heavy. */
public record Query(String name, String queryClass, String sql) {}
