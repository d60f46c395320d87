package io.crossdock.sql.validation;

import io.crossdock.plan.ScanSource;
import io.crossdock.plan.TextFormat;
import io.crossdock.sql.Relation;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.syntax.TableReference;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/**
 * A header that {@code read_csv} detected by its types can be a row of data. A write or a column
 * alias list hides its names from the user, so such a statement or its target must have one of
 * them.
 */
final class DetectedHeaders {
  private final List<ScanSource.TextFiles> sources = new ArrayList<>();
  private final Set<String> knownNames = new HashSet<>();
  private boolean hasColumnAliases;

  /** Records {@code relation} if its column names are those of a detected header. */
  void addRelation(TableReference reference, Relation relation) {
    if (reference instanceof TableReference.Files(_, _, Map<String, String> options)
        && relation instanceof Relation.Scan(ScanSource.TextFiles source, _)
        && source.format().kind() != TextFormat.Kind.JSON
        && !options.containsKey("columns")
        && TextFormat.parseChoice(options, "header", TextFormat.Header.AUTO)
            == TextFormat.Header.AUTO) {
      sources.add(source);
    }
  }

  /**
   * Throws 22P04 for a header whose names are hidden and unknown to the statement.
   *
   * @param treeParser returns the statement's tree, with its stars unexpanded
   * @param outputNames the target columns of a write, or the result columns of a query
   */
  void checkNames(Supplier<SqlNode> treeParser, List<String> outputNames, boolean isWrite) {
    if (sources.isEmpty()) {
      return;
    }
    addNames(outputNames);
    collectNames(treeParser.get());
    for (ScanSource.TextFiles source : sources) {
      if ((isWrite || hasColumnAliases)
          && source.columns().stream().noneMatch(column -> knownNames.contains(column.name()))) {
        throw new QueryException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "%s, line 1: the row can be the header or data, because neither the statement nor its target has one of its names; set the option header to true or false"
                .formatted(source.pattern()));
      }
    }
  }

  private void collectNames(@Nullable SqlNode node) {
    if (node instanceof SqlIdentifier identifier) {
      addNames(identifier.names);
    } else if (node instanceof SqlNodeList items) {
      items.forEach(this::collectNames);
    } else if (node instanceof SqlCall call) {
      if (SyntaxNodes.findConstruct(call) instanceof Construct.RenamedStar star) {
        hasColumnAliases = true;
        addNames(star.names());
      }
      call.getOperandList().forEach(this::collectNames);
    }
  }

  private void addNames(List<String> names) {
    names.forEach(name -> knownNames.add(TextFormat.normalizeName(name)));
  }
}
