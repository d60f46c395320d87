package io.crossdock.sql.syntax;

import io.crossdock.sql.syntax.Construct.Constant;
import io.crossdock.sql.syntax.Construct.ConstantKind;
import io.crossdock.sql.syntax.Construct.Form;
import io.crossdock.sql.syntax.Construct.SortOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Creates and inspects the scalar nodes of a syntax tree. */
public final class SyntaxNodes {
  private SyntaxNodes() {}

  public static ConstructCall createCall(Construct construct, List<? extends SqlNode> operands) {
    return new ConstructCall(construct, operands);
  }

  public static ConstructCall createCall(Construct construct, SqlNode... operands) {
    return new ConstructCall(construct, List.of(operands));
  }

  public static SqlNode createFunction(String name, SqlNode... arguments) {
    return createCall(new Construct.Function(name), arguments);
  }

  public static SqlNode createConstant(ConstantKind kind, String text) {
    return createCall(new Constant(kind, text, null));
  }

  public static SqlNode createNull() {
    return createConstant(ConstantKind.NULL, "");
  }

  public static SqlNode createCast(SqlNode operand, TypeName type) {

    return findConstruct(operand)
                instanceof Constant(ConstantKind kind, String text, TypeName operandType)
            && kind == ConstantKind.STRING
            && operandType == null
        ? createCall(new Constant(kind, text, type))
        : createCall(new Construct.Cast(type), operand);
  }

  /** Returns a row whose fields have PostgreSQL's default names. */
  public static SqlNode createRow(List<SqlNode> fields) {
    return createCall(
        new Construct.Row(
            IntStream.rangeClosed(1, fields.size()).mapToObj(i -> "f" + i).toList(), false),
        fields);
  }

  public static SqlNode createValueList(List<SqlNode> values) {
    List<Construct> items = new ArrayList<>(values.size());
    List<SqlNode> operands = new ArrayList<>();
    for (SqlNode value : values) {
      Construct construct = findConstruct(value);
      if (construct instanceof Constant
          || construct instanceof Construct.Parameter
          || construct == Form.DEFAULT) {
        items.add(construct);
      } else {
        items.add(Form.OPERAND);
        operands.add(value);
      }
    }
    return createCall(new Construct.ValueList(items), operands);
  }

  public static SqlIdentifier createIdentifier(String... names) {
    return new SqlIdentifier(List.of(names), SqlParserPos.ZERO);
  }

  public static SqlNode addAlias(SqlNode node, String alias) {
    return SqlStdOperatorTable.AS.createCall(SqlParserPos.ZERO, node, createIdentifier(alias));
  }

  public static String getAlias(SqlNode aliasedNode) {
    return ((SqlCall) aliasedNode).<SqlIdentifier>operand(1).getSimple();
  }

  public static @Nullable Construct findConstruct(SqlNode node) {
    return node instanceof ConstructCall call ? call.getConstruct() : null;
  }

  /** Returns true if a construct of {@code node}, outside its subqueries, matches. */
  public static boolean containsConstruct(SqlNode node, Predicate<Construct> predicate) {
    if (node instanceof ConstructCall call) {
      if (predicate.test(call.getConstruct())) {
        return true;
      }
      for (SqlNode operand : call.getOperandList()) {
        if (containsConstruct(operand, predicate)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns true if {@code node} has a volatile call, or a subquery, which can have one. */
  public static boolean mayBeVolatile(SqlNode node) {
    return containsConstruct(node, construct -> construct.isVolatile() || construct == Form.QUERY);
  }

  /** Returns an ORDER BY item, which always states the position of NULL. */
  public static SqlNode createSortItem(SqlNode key, SortOrder order) {
    SqlNode directedKey =
        order.isAscending() ? key : SqlStdOperatorTable.DESC.createCall(SqlParserPos.ZERO, key);
    return (order.nullsFirst() ? SqlStdOperatorTable.NULLS_FIRST : SqlStdOperatorTable.NULLS_LAST)
        .createCall(SqlParserPos.ZERO, directedKey);
  }

  public static SqlNode getSortKey(SqlNode sortItem) {
    SqlNode directedKey = ((SqlCall) sortItem).operand(0);
    return directedKey.getKind() == SqlKind.DESCENDING
        ? ((SqlCall) directedKey).operand(0)
        : directedKey;
  }

  public static SortOrder getSortOrder(SqlNode sortItem) {
    SqlNode directedKey = ((SqlCall) sortItem).operand(0);
    return new SortOrder(
        directedKey.getKind() != SqlKind.DESCENDING, sortItem.getKind() == SqlKind.NULLS_FIRST);
  }
}
