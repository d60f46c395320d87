package io.crossdock.master.system;

import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.sql.Statement.Privilege;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows from which {@code has_table_privilege} and its relatives read what a role may do. */
final class EffectivePrivileges {
  /**
   * A relation, a schema or the database.
   *
   * @param spellings its OID, and each name by which a function can refer to it
   * @param grantsKey null for a built-in object, which every role may read
   */
  record Target(
      String kind,
      List<String> spellings,
      @Nullable String ownerName,
      @Nullable String grantsKey) {}

  /** {@code privileges} are separated by commas. */
  record PrivilegeRow(
      String roleSpelling, String objectKind, String objectSpelling, String privileges) {}

  private EffectivePrivileges() {}

  static Stream<PrivilegeRow> listRows(
      String roleSpelling, AccessControl access, Stream<Target> targets) {
    return targets.flatMap(target -> {
      String privileges = formatPrivileges(access, target);
      return target.spellings().stream()
          .map(spelling -> new PrivilegeRow(roleSpelling, target.kind(), spelling, privileges));
    });
  }

  private static String formatPrivileges(AccessControl access, Target target) {
    String grantsKey = target.grantsKey();
    if (target.kind().equals("role")) {
      return access.canActAs(target.ownerName()) ? "MEMBER,USAGE,SET" : "";
    } else if (grantsKey == null) {
      return "SELECT,USAGE";
    }
    List<String> names = new ArrayList<>(List.of("CONNECT"));
    for (Privilege privilege : Privilege.values()) {
      if (access.canActAs(target.ownerName())) {
        names.add(privilege + " WITH GRANT OPTION");
      }
      if (privilege == Privilege.TEMPORARY) {
        if (grantsKey.equals(Grants.DATABASE_KEY) && access.canCreateTemporaryTables()) {
          names.add("TEMP,TEMPORARY");
        }
      } else if (access.hasPrivilege(target.ownerName(), grantsKey, privilege)) {
        names.add(privilege.name());
      }
    }
    return String.join(",", names);
  }
}
