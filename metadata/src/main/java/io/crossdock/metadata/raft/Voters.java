package io.crossdock.metadata.raft;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftConfiguration;

/** A Raft configuration: one group of master names, or the new and the old one during a change. */
public record Voters(List<Set<String>> groups) {
  static Voters of(RaftConfiguration configuration) {
    return new Voters(
        Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
            .filter(peers -> !peers.isEmpty())
            .map(peers ->
                peers.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet()))
            .toList());
  }

  public Set<String> listNames() {
    return groups.stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  public boolean hasQuorum(Set<String> names) {
    return groups.stream()
        .allMatch(group -> Sets.intersection(group, names).size() > group.size() / 2);
  }
}
