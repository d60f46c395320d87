package io.crossdock.sqltests.differential;

/** A column reference or an expression, and its type. */
record Term(String sql, ValueType type) {}
