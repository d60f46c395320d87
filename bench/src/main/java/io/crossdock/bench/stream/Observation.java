package io.crossdock.bench.stream;

import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.QueryResult;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * A query on a view while events were arriving.
 *
 * @param eventCount how many events the result says that the view had; empty if it does not say
 * @param expectedResult computes the right result from the view's state
 */
record Observation(
    ViewModel view,
    Execution execution,
    OptionalLong eventCount,
    Function<ViewState, QueryResult> expectedResult) {}
