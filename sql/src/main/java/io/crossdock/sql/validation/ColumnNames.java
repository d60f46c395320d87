package io.crossdock.sql.validation;

import com.google.common.base.Ascii;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.Form;
import io.crossdock.sql.syntax.SyntaxNodes;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Names the columns of a select list as PostgreSQL does. */
final class ColumnNames {
  private ColumnNames() {}

  /** Returns the name of a select item as it was written. Its subqueries are validated. */
  static String getName(SqlNode item, QueryValidator validator) {
    String name = findName(item, validator);
    if (name != null) {
      return name;
    }
    return switch (SyntaxNodes.findConstruct(item)) {
      case Construct.Cast cast -> cast.type().name();
      case Construct.Constant constant when constant.type() != null ->
          Objects.requireNonNull(constant.type()).name();
      case Form form when form == Form.CASE || form == Form.SIMPLE_CASE -> "case";
      case null, default -> "?column?";
    };
  }

  /** Returns the name that takes precedence over that of an enclosing cast or CASE. */
  private static @Nullable String findName(SqlNode item, QueryValidator validator) {
    if (item instanceof SqlIdentifier identifier) {
      return identifier.names.get(identifier.names.size() - (identifier.isStar() ? 2 : 1));
    }
    SqlCall call = (SqlCall) item;
    return switch (SyntaxNodes.findConstruct(call)) {
      case null -> findName(call.operand(1), validator);
      case Construct.Function function -> function.name();
      case Construct.Aggregate aggregate -> aggregate.name();
      case Construct.WindowFunction function -> function.name();
      case Construct.Named named -> named.name();
      case Construct.Field field -> field.name();
      case Construct.Row _ -> "row";
      case Construct.Cast _ -> findName(call.operand(0), validator);
      case Form form ->
          switch (form) {
            case COALESCE, NULLIF, ARRAY, EXISTS, OVERLAPS -> Ascii.toLowerCase(form.name());
            case ARRAY_SUBQUERY -> "array";
            case SUBSCRIPT, SCALAR_SUBQUERY, COLLATE -> findName(call.operand(0), validator);
            case CASE, SIMPLE_CASE -> findName(call.getOperandList().getLast(), validator);
            case QUERY ->
                RowTypes.getColumnNames(validator.getValidatedNodeType(call.operand(0))).getFirst();
            default -> null;
          };
      default -> null;
    };
  }
}
