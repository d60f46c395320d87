package io.crossdock.execution.function;

import io.crossdock.vector.DataType;
import java.util.List;

/** The types to which a call's arguments must be cast, and the type of its result. */
public record ResolvedFunction(List<DataType> argumentTypes, DataType resultType) {}
