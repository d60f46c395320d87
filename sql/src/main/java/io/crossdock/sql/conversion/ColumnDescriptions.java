package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.RelNode;

/** The result of DESCRIBE. */
final class ColumnDescriptions {
  private static final DataType RESULT_TYPE =
      DataType.ofArray(
          DataType.ofRow(
              List.of(
                  new DataType.Field("name", DataType.TEXT),
                  new DataType.Field("type", DataType.TEXT))));

  private ColumnDescriptions() {}

  /** Returns an array of the name and type of each column of {@code query}. */
  static Expression describeQuery(QueryContext context, RelNode query) {
    List<Column> fields =
        new RelationConverter(context.startTypeDerivation()).convertNode(query).fields();
    List<ScalarValue> rows = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      String type =
          TypeName.formatDeclaration(
              fields.get(i).type(), context.coercions.modifiers.findModifier(fields.get(i)));
      rows.add(
          new ScalarValue.ListValue(
              List.of(
                  ScalarValue.ofText(AlgebraNodes.getColumnName(query, i)),
                  ScalarValue.ofText(type))));
    }
    return new Expression.Literal(RESULT_TYPE, new ScalarValue.ListValue(rows));
  }
}
