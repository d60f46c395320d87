package io.crossdock.metastore.system;

import java.util.List;
import java.util.function.Supplier;

/**
 * A provider of rows for the table {@code system.name}. Providers with the same name and row type
 * are concatenated.
 *
 * @param rowType its components are the columns, in snake case. Supported: String, boolean, int,
 *     long, double and their boxes, Instant, enums (as lower-case text), and nested records, whose
 *     components are inlined
 * @param isDistributed whether every master contributes rows, as it must for state that only a
 *     job's owner has. Otherwise only the master that runs the query does, after a linearizable
 *     read
 * @param rowSupplier called on a virtual thread; may block briefly
 */
public record SystemTable<R extends Record>(
    String name, Class<R> rowType, boolean isDistributed, Supplier<List<R>> rowSupplier) {}
