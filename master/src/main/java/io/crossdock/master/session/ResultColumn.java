package io.crossdock.master.session;

import io.crossdock.vector.DataType;

/** A column of a statement's result. */
public record ResultColumn(String name, DataType type) {}
