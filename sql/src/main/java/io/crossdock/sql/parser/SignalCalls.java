package io.crossdock.sql.parser;

import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.SyntaxNodes;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;

/**
 * Finds the calls of the functions that end a statement or a session. Only a master can evaluate
 * them.
 */
final class SignalCalls {
  private static final String TERMINATE = "pg_terminate_backend";

  private SignalCalls() {}

  /**
   * Adds an operation to {@code query} for each such call among the select items of {@code tree}.
   */
  static ParsedQuery markSignals(ParsedQuery query, SqlNode tree) {
    if (!(tree instanceof SqlSelect select) || select.isDistinct()) {
      return query;
    }
    ParsedQuery marked = query;
    for (int index = 0; index < select.getSelectList().size(); index++) {
      SqlNode item = SqlUtil.stripAs(select.getSelectList().get(index));
      Construct construct = SyntaxNodes.findConstruct(item);
      if (construct == Construct.Form.ALL_FIELDS
          || (item instanceof SqlIdentifier identifier && identifier.isStar())) {
        // The column indexes of later items are unknown.
        break;
      } else if (construct instanceof Construct.Function(String name)
          && (name.equals(TERMINATE) || name.equals("pg_cancel_backend"))
          && ((SqlCall) item).operandCount() == 1) {
        marked = marked.addOperation(new ParsedQuery.SignalSessions(index, name.equals(TERMINATE)));
      }
    }
    return marked;
  }

  static SqlNode replaceByArgument(SqlNode tree, int columnIndex) {
    SqlNodeList items = ((SqlSelect) tree).getSelectList();
    SqlNode item = items.get(columnIndex);
    ConstructCall call = (ConstructCall) SqlUtil.stripAs(item);
    String alias =
        item.getKind() == SqlKind.AS
            ? SyntaxNodes.getAlias(item)
            : ((Construct.Function) call.getConstruct()).name();
    items.set(
        columnIndex,
        SyntaxNodes.addAlias(TextParser.parseMacro("$1::integer", _ -> call.operand(0)), alias));
    return tree;
  }
}
