package io.crossdock.streaming.checkpoint;

import com.google.common.collect.Maps;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.Rescale;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The outputs of a job, in any status, that are connected by reading views. They are deployed
 * together.
 *
 * @param versions by output id, the version of its entry in the log
 */
record OutputGroup(List<StreamOutput> members, Map<String, Long> versions) {
  static List<OutputGroup> listGroups(MetadataSnapshot snapshot, String jobId) {
    Map<String, StreamOutput> remaining = new TreeMap<>();
    MutableGraph<String> graph = GraphBuilder.undirected().build();
    for (StreamOutput output : StreamCatalog.listOutputs(snapshot, jobId)) {
      remaining.put(output.getId(), output);
      graph.addNode(output.getId());
      output.spec().plan().listViewIds().forEach(viewId -> graph.putEdge(output.getId(), viewId));
    }
    List<OutputGroup> groups = new ArrayList<>();
    while (!remaining.isEmpty()) {
      Set<String> ids =
          new TreeSet<>(Graphs.reachableNodes(graph, remaining.keySet().iterator().next()));
      groups.add(
          new OutputGroup(
              ids.stream().map(remaining::remove).filter(Objects::nonNull).toList(),
              Maps.toMap(ids, outputId -> getVersion(snapshot, outputId))));
    }
    return groups;
  }

  /** Returns 0 for a dropped output. */
  static long getVersion(MetadataSnapshot snapshot, String outputId) {
    return snapshot.getVersion(StreamCatalog.OUTPUTS.name(), outputId);
  }

  Set<String> getIds() {
    return versions.keySet();
  }

  boolean hasOtherVersions(MetadataSnapshot snapshot) {
    return versions.entrySet().stream()
        .anyMatch(entry -> getVersion(snapshot, entry.getKey()) != entry.getValue());
  }

  /** Returns the members that have changed in {@code snapshot}, and their readers at any depth. */
  Set<String> findStaleIds(MetadataSnapshot snapshot) {
    Set<String> staleIds = new HashSet<>();
    versions.forEach((outputId, version) -> {
      if (!Rescale.acceptsVersion(snapshot, outputId, version)) {
        staleIds.add(outputId);
      }
    });
    for (int previousCount = 0; previousCount < staleIds.size(); ) {
      previousCount = staleIds.size();
      for (StreamOutput member : members) {
        if (!Collections.disjoint(member.spec().plan().listViewIds(), staleIds)) {
          staleIds.add(member.getId());
        }
      }
    }
    return staleIds;
  }
}
