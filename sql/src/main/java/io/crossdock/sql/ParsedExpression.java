package io.crossdock.sql;

/** The text of a scalar expression whose syntax is valid. */
public record ParsedExpression(String sql) {}
