package io.crossdock.master.statement.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.stream.DroppedSink;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.DataType;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps the error rows of a dropped sink in an ordinary table, because its target lacks those
 * events, and returns that table to the sink that resumes it. Methods block.
 */
final class DroppedErrorTables {
  private static final String NAME_SUFFIX = "_dropped_errors";
  private static final String ISOLATED_ROLE_NAME = "dropped_errors_owner";

  private final TableStore tableStore;
  private final MetadataTransaction transaction;

  DroppedErrorTables(TableStore tableStore, MetadataTransaction transaction) {
    this.tableStore = tableStore;
    this.transaction = transaction;
  }

  boolean hasRows(Relation errorTable) {
    return loadTable(errorTable).countDataFiles() > 0;
  }

  /**
   * Returns the name of the ordinary table. It has no grants, because reading an error table also
   * required SELECT on the sink's inputs; if the owner or one of its members lacks that, a
   * superuser or a role without members gets the table.
   */
  String detachTable(StreamOutput sink, Relation errorTable, Predicate<String> isNameUsed) {
    String baseName = requireNonNull(sink.sinkName()).name() + NAME_SUFFIX;
    String name = baseName;
    for (int number = 2; isNameUsed.test(name); number++) {
      name = baseName + "_" + number;
    }
    String ownerName = selectOwner(errorTable);
    Relations.removeRelation(transaction, errorTable);
    Relations.putRelation(
        transaction, errorTable.withJobId(null).withOwnerName(ownerName).withName(name));
    Garbage.addDirectory(transaction, sink.spec().stateDirectory());
    return name;
  }

  /** A member of a superuser role inherits its ownership, but not its right to read the inputs. */
  private String selectOwner(Relation errorTable) {
    Collection<Role> roles = transaction.list(Role.KEYSPACE).values();
    List<AccessControl> deniedRoles =
        roles.stream()
            .map(role -> new AccessControl(transaction, role.name()))
            .filter(access -> !access.canSelect(errorTable))
            .toList();
    List<String> superuserNames = roles.stream().filter(Role::isSuperuser).map(Role::name).toList();
    return Stream.concat(Stream.of(errorTable.ownerName()), superuserNames.stream())
        .filter(name -> deniedRoles.stream().noneMatch(access -> access.canActAs(name)))
        .findFirst()
        .orElseGet(() -> createIsolatedRole(roles));
  }

  /** Returns a role without a login and without members, which only superusers can act as. */
  private String createIsolatedRole(Collection<Role> roles) {
    for (int number = 1; ; number++) {
      String name = number == 1 ? ISOLATED_ROLE_NAME : ISOLATED_ROLE_NAME + "_" + number;
      Role role = transaction.get(Role.KEYSPACE, name).orElse(null);
      if (role == null) {
        transaction.put(
            Role.KEYSPACE,
            name,
            new Role(UUID.randomUUID().toString(), name, false, false, null, List.of()));
        return name;
      } else if (!role.canLogin()
          && roles.stream().noneMatch(member -> member.groupNames().contains(name))) {
        return name;
      }
    }
  }

  /** Returns the table of one of {@code predecessors} that {@code userName} can take as it is. */
  Optional<Relation> findTable(List<DroppedSink> predecessors, String schemaName, String userName) {
    return predecessors.stream()
        .flatMap(dropped -> Stream.ofNullable(dropped.details()))
        .flatMap(details -> findOrdinaryTable(details.errorTableId(), schemaName).stream())
        .filter(table ->
            new AccessControl(transaction, userName).canActAs(table.ownerName())
                && hasLayoutOfErrorTable(table)
                && transaction.list(StreamCatalog.OUTPUTS).values().stream()
                    .noneMatch(output -> output.tableId().equals(table.id())))
        .findFirst();
  }

  /** Makes {@code table} the error table {@code name}, with the grants of a new one. */
  Relation attachTable(Relation table, String name, String ownerName, String jobId) {
    Relation errorTable = table.withJobId(jobId).withOwnerName(ownerName).withName(name);
    Relations.removeRelation(transaction, table);
    Relations.createRelation(transaction, errorTable);
    return errorTable;
  }

  private Optional<Relation> findOrdinaryTable(String tableId, String schemaName) {
    return StreamCatalog.readCurrentRelation(transaction, tableId)
        .filter(table -> !table.isErrorTable() && table.schemaName().equals(schemaName));
  }

  private boolean hasLayoutOfErrorTable(Relation table) {
    WriteTarget target = loadTable(table).createWriteTarget("");
    return target.partitionFields().isEmpty()
        && target.sortFields().isEmpty()
        && target.columns().stream()
            .map(column -> new DataType.Field(column.name(), column.type()))
            .toList()
            .equals(OutputSpec.ERROR_FIELDS);
  }

  private IcebergTable loadTable(Relation table) {
    return tableStore.loadTable(requireNonNull(table.metadataLocation()));
  }
}
