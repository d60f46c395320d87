package io.crossdock.execution.state;

import io.crossdock.plan.stream.StateFileManifest;
import java.util.List;

/**
 * The changes of one key group's state since the previous checkpoint.
 *
 * @param removedSegments includes those that no checkpoint has referenced
 * @param writtenBytes the size of all new segments, those of merges included
 */
public record StateSnapshot(
    List<StateFileManifest> updatedFiles,
    List<StateFileManifest.Segment> removedSegments,
    long writtenBytes) {}
