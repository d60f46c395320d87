package io.crossdock.sql.validation;

import io.crossdock.plan.HeaderEvidence;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.Relation;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/**
 * A header that {@code read_csv} detected by its types can be a row of data, so it needs a
 * confirmation: one of its names in the statement, its views or its target. Unless the statement
 * writes or renames columns by position, the header's wording can confirm it too, and so can a
 * result that shows its names.
 */
final class DetectedHeaders {
  private record Header(ScanSource.TextFiles source, HeaderEvidence evidence) {}

  private final List<Header> headers = new ArrayList<>();
  private final List<Supplier<SqlNode>> viewParsers = new ArrayList<>();
  private final Set<String> knownNames = new HashSet<>();
  private boolean hasColumnAliases;

  /** Records {@code relation} if its column names are those of a detected header. */
  void addRelation(Relation relation) {
    if (relation instanceof Relation.Scan scan
        && scan.source() instanceof ScanSource.TextFiles source
        && scan.headerEvidence() != null) {
      headers.add(new Header(source, scan.headerEvidence()));
    }
  }

  /** {@code treeParser} returns the tree of a view, with its stars unexpanded. */
  void addView(Supplier<SqlNode> treeParser) {
    viewParsers.add(treeParser);
  }

  /**
   * Throws 22P04 for an unconfirmed header.
   *
   * @param treeParser returns the statement's tree, with its stars unexpanded
   * @param shownNames the column names that the user sees in the result
   */
  void checkQuery(Supplier<SqlNode> treeParser, List<String> shownNames) {
    checkHeaders(treeParser, shownNames, false);
  }

  /** Like {@link #checkQuery}, for a write to a table with the columns {@code targetNames}. */
  void checkWrite(Supplier<SqlNode> treeParser, List<String> targetNames) {
    addNames(targetNames);
    checkHeaders(treeParser, List.of(), true);
  }

  private void checkHeaders(
      Supplier<SqlNode> treeParser, List<String> shownNames, boolean isWrite) {
    if (headers.isEmpty()) {
      return;
    }
    collectNames(treeParser.get());
    boolean isPositional = isWrite || hasColumnAliases;
    viewParsers.forEach(parser -> collectNames(parser.get()));
    for (Header header : headers) {
      List<String> names = header.source().columns().stream().map(TableColumn::name).toList();
      boolean isShown = shownNames.containsAll(names);
      boolean isConfirmed =
          switch (header.evidence()) {
            case DATA -> false;
            case NONE -> isShown;
            case NAMES -> isShown || !isPositional;
          };
      if (!isConfirmed && Collections.disjoint(names, knownNames)) {
        throw new QueryException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "%s, line 1: the row can be the header or data, because neither the statement nor its target has one of its names; set the option header to true or false"
                .formatted(header.source().pattern()));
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
