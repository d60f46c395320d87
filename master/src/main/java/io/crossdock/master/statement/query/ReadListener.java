package io.crossdock.master.statement.query;

import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.StoredFunction;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Receives the objects that the query of a stream resolves.
 *
 * @param relations also receives the owner of the view that names the relation, if any
 */
public record ReadListener(
    BiConsumer<Relation, Optional<String>> relations, Consumer<StoredFunction> functions) {
  /** Returns the listener for the query of the plain view {@code view}. */
  ReadListener enterView(Relation view) {
    return new ReadListener(
        (relation, innerOwner) ->
            relations.accept(relation, Optional.of(innerOwner.orElse(view.ownerName()))),
        functions);
  }
}
