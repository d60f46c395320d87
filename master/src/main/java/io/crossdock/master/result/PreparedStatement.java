package io.crossdock.master.result;

import io.crossdock.sql.ParsedStatement;
import io.crossdock.vector.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement with resolved types. It holds no resources, and is planned at each execution.
 *
 * @param resultColumns null if the statement returns no rows
 */
public record PreparedStatement(
    ParsedStatement statement,
    List<DataType> parameterTypes,
    @Nullable List<ResultColumn> resultColumns) {}
