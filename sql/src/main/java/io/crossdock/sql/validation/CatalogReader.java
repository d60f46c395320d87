package io.crossdock.sql.validation;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.Table;
import org.apache.calcite.schema.impl.AbstractSchema;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.schema.lookup.IgnoreCaseLookup;
import org.apache.calcite.schema.lookup.LikePattern;
import org.apache.calcite.schema.lookup.Lookup;
import org.apache.calcite.sql.validate.SqlNameMatchers;

/** Shows Calcite one schema, whose tables are resolved on demand. */
final class CatalogReader extends CalciteCatalogReader {
  /** {@code columnNameLoader} maps the identifier of a table reference to its column names. */
  CatalogReader(Function<String, List<String>> columnNameLoader) {
    super(
        CalciteSchema.createRootSchema(false, false, "", new OnDemandSchema(columnNameLoader)),
        SqlNameMatchers.withCaseSensitive(true),
        List.of(List.of()),
        RowTypes.TYPE_FACTORY,
        CalciteConnectionConfig.DEFAULT);
  }

  private static final class OnDemandSchema extends AbstractSchema {
    private final Function<String, List<String>> columnNameLoader;

    OnDemandSchema(Function<String, List<String>> columnNameLoader) {
      this.columnNameLoader = columnNameLoader;
    }

    @Override
    public Lookup<Table> tables() {
      return new IgnoreCaseLookup<>() {
        @Override
        public Table get(String identifier) {
          RelDataType rowType = RowTypes.createRowType(columnNameLoader.apply(identifier));
          return new AbstractTable() {
            @Override
            public RelDataType getRowType(RelDataTypeFactory typeFactory) {
              return rowType;
            }
          };
        }

        @Override
        public Set<String> getNames(LikePattern pattern) {
          return Set.of();
        }
      };
    }
  }
}
