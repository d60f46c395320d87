package io.crossdock.connectors.cache;

import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.CachePlacement;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The workers among which this worker finds the owners of a section. Immutable. */
public final class CacheMembers {
  /** One worker process. */
  public record Member(String name, long incarnation, NodeAddress address) {}

  private final Member localMember;
  private final List<Member> members;
  private final CachePlacement placement;

  /** The names of {@code peers} and {@code localMember} are distinct. */
  public CacheMembers(Member localMember, Collection<Member> peers) {
    this.localMember = localMember;
    members = Stream.concat(Stream.of(localMember), peers.stream()).toList();
    placement = new CachePlacement(members.stream().map(Member::name).toList());
  }

  boolean isLocal(Member member) {
    return member.equals(localMember);
  }

  boolean containsAddress(NodeAddress address) {
    return members.stream().anyMatch(member -> member.address().equals(address));
  }

  boolean isOwnedLocally(Section section) {
    return listOwners(section).contains(localMember);
  }

  /** Returns the first owner, and then the second if there is another worker. */
  List<Member> listOwners(Section section) {
    CachePlacement.Owners owners =
        placement.findOwners(section.blob().location(), section.startOffset());
    return members.size() == 1
        ? members
        : List.of(members.get(owners.firstIndex()), members.get(owners.secondIndex()));
  }

  List<Member> listRemoteOwners(Section section) {
    return listOwners(section).stream().filter(owner -> !isLocal(owner)).toList();
  }
}
