package io.crossdock.metastore.catalog;

import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import io.crossdock.plan.CpuShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The CPU weight and the limits that some roles share. A limit of 0 is none. */
public record ResourceGroup(
    String name, int cpuWeight, int maxRunningQueries, long maxStatementTimeoutMs) {
  public static final Keyspace<ResourceGroup> KEYSPACE =
      new Keyspace<>("resource_groups", ResourceGroup.class);

  /** By role name. */
  public static final Keyspace<Assignment> ASSIGNMENTS =
      new Keyspace<>("role_resource_groups", Assignment.class);

  /** The group of all other roles, until a statement changes it. */
  public static final ResourceGroup DEFAULT =
      new ResourceGroup(CpuShare.DEFAULT.groupName(), CpuShare.DEFAULT.weight(), 0, 0);

  /** The result of ALTER ROLE ... RESOURCE GROUP. */
  public record Assignment(String groupName) {}

  /** A row of {@code system.resource_groups}, with the roles to which the group applies. */
  public record GroupRow(ResourceGroup group, String roleNames) {}

  public static Optional<ResourceGroup> findGroup(MetadataView view, String name) {
    return view.get(KEYSPACE, name)
        .or(() -> Optional.of(DEFAULT).filter(group -> group.name.equals(name)));
  }

  /**
   * Returns the group of the role, or else of the nearest role that it is a member of. The earlier
   * grant decides a tie.
   */
  public static ResourceGroup resolveGroup(MetadataView view, String roleName) {
    List<String> roleNames = new ArrayList<>(List.of(roleName));
    for (int index = 0; index < roleNames.size(); index++) {
      Optional<Assignment> assignment = view.get(ASSIGNMENTS, roleNames.get(index));
      if (assignment.isPresent()) {
        return findGroup(view, assignment.get().groupName()).orElseThrow();
      }
      for (String parentName :
          view.get(Role.KEYSPACE, roleNames.get(index)).map(Role::groupNames).orElse(List.of())) {
        if (!roleNames.contains(parentName)) {
          roleNames.add(parentName);
        }
      }
    }
    return findGroup(view, DEFAULT.name).orElseThrow();
  }

  public static List<GroupRow> listRows(MetadataView view) {
    Map<String, ResourceGroup> groups = view.list(KEYSPACE);
    groups.putIfAbsent(DEFAULT.name, DEFAULT);
    Map<String, String> roleNames =
        view.list(Role.KEYSPACE).keySet().stream()
            .collect(
                Collectors.groupingBy(
                    role -> resolveGroup(view, role).name, Collectors.joining(", ")));
    return groups.values().stream()
        .map(group -> new GroupRow(group, roleNames.getOrDefault(group.name, "")))
        .toList();
  }

  public CpuShare getCpuShare() {
    return new CpuShare(name, cpuWeight);
  }

  /** Applies the shorter of {@code requested} and the group's limit. Zero is no timeout. */
  public void applyTimeout(Cancellation cancellation, Duration requested) {
    Stream.of(requested, Duration.ofMillis(maxStatementTimeoutMs))
        .filter(Duration::isPositive)
        .min(Comparator.naturalOrder())
        .ifPresent(cancellation::cancelAfter);
  }
}
