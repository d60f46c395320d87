package io.crossdock.connectors.cache;

import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.rpc.NodeAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The live workers and the placement map, as this worker knows them. Immutable. */
public final class CacheMembers {
  /** One worker process. */
  public record Member(String name, long incarnation, NodeAddress address) {}

  private final Member localMember;
  private final Map<String, Member> membersByName = new HashMap<>();
  private final PlacementMap map;

  /** The names of {@code peers} and {@code localMember} are distinct. */
  public CacheMembers(Member localMember, Collection<Member> peers, PlacementMap map) {
    this.localMember = localMember;
    this.map = map;
    peers.forEach(peer -> membersByName.put(peer.name(), peer));
    membersByName.put(localMember.name(), localMember);
  }

  boolean isLocal(Member member) {
    return member.equals(localMember);
  }

  boolean containsAddress(NodeAddress address) {
    return membersByName.values().stream().anyMatch(member -> member.address().equals(address));
  }

  boolean isOwnedLocally(Section section) {
    return listOwners(section).contains(localMember);
  }

  /** Returns the live replicas, the first replica first. */
  List<Member> listOwners(Section section) {
    return map.listReplicas(map.findShard(section.placementHash())).stream()
        .map(membersByName::get)
        .filter(Objects::nonNull)
        .toList();
  }

  List<Member> listRemoteOwners(Section section) {
    return listOwners(section).stream().filter(owner -> !isLocal(owner)).toList();
  }
}
