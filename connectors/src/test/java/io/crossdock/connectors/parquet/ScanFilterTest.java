package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.catalog.TableChange;
import io.crossdock.connectors.cache.BlobCache;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.RowFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/** Compares pruned, filtered scans with the same random filter applied to the rows in memory. */
class ScanFilterTest {
  private static final int FILTER_COUNT = 40;

  @TempDir Path directory;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void returnsExactlyTheMatchingRows(int seed) {
    Random random = new Random(seed);
    List<DataType> types =
        new ArrayList<>(
            List.of(
                DataType.BIGINT,
                DataType.TEXT,
                DataType.DOUBLE,
                RandomTable.createNestedType(random, 1)));
    random
        .ints(3, 0, RandomTable.FLAT_TYPES.size())
        .forEach(index -> types.add(RandomTable.FLAT_TYPES.get(index)));
    RandomTable table =
        RandomTable.create(random, types, seed % 4 == 0 ? 140_000 : 1 + random.nextInt(40_000));
    List<List<ScalarValue>> rows = table.getRows();
    RoaringBitmap deletedRows =
        RoaringBitmap.bitmapOf(random.ints(seed % 3 * rows.size() / 4, 0, rows.size()).toArray());
    // A small pool makes a mix of cached, admitted and streamed columns.
    try (ParquetFixture fixture =
        new ParquetFixture(seed % 2 == 0, seed % 4 == 2 ? 4 << 20 : 512 << 20)) {
      String location = createTable(fixture, table, deletedRows);
      List<TableColumn> columns =
          new ArrayList<>(fixture.tableStore.loadTable(location).getColumns());
      columns.add(TableColumn.ROW_POSITION);
      TableScan fullScan =
          ParquetFixture.createScan(new ScanSource.IcebergTable("t", location), columns);
      List<Column> dataColumns = fullScan.outputs().subList(0, types.size());
      for (int i = 0; i < FILTER_COUNT; i++) {
        Expression filter =
            new Expression.And(
                Stream.generate(() -> createPredicate(random, dataColumns, rows, 2))
                    .limit(1 + random.nextInt(3))
                    .toList());
        List<Column> outputs =
            Stream.concat(
                    Stream.of(fullScan.outputs().getLast()),
                    dataColumns.stream().filter(_ -> random.nextBoolean()))
                .toList();
        BitSet expectedRows =
            findMatches(
                new ExpressionCompiler(dataColumns, fixture.getEvaluationContext())
                    .compileFilter(filter),
                table);
        deletedRows.forEach((int row) -> expectedRows.clear(row));
        List<List<ScalarValue>> actualRows =
            fixture.readRows(
                new TableScan(0, fullScan.source(), fullScan.columns(), filter, outputs, false));
        assertThat(
                actualRows.stream()
                    .mapToInt(row -> (int) ((ScalarValue.LongValue) row.getFirst()).value())
                    .toArray())
            .as("filter %s", filter)
            .isEqualTo(expectedRows.stream().toArray());
        int index = 0;
        for (int row : expectedRows.stream().toArray()) {
          List<ScalarValue> expected =
              outputs.stream().skip(1).map(column -> rows.get(row).get(column.id())).toList();
          List<ScalarValue> actual = actualRows.get(index++).subList(1, outputs.size());
          if (!actual.equals(expected)) {
            assertThat(actual).as("row %d with filter %s", row, filter).isEqualTo(expected);
          }
        }
      }
    }
  }

  private String createTable(ParquetFixture fixture, RandomTable table, RoaringBitmap deletedRows) {
    String location =
        fixture.tableStore.createTable(directory.toString(), table.columns(), Map.of());
    List<WrittenFile> files =
        fixture.writeBatches(
            fixture.tableStore.loadTable(location).createWriteTarget("w"), table.batches());
    location = fixture.tableStore.prepareCommit(location, TableChange.ofAppend(files));
    var vectors =
        DeletionVectors.writeVectors(
            fixture.blobStore,
            BlobCache.DISABLED,
            directory.toString(),
            deletedRows.isEmpty() ? Map.of() : Map.of(files.getFirst().path(), deletedRows));
    return fixture.tableStore.prepareCommit(
        location, new TableChange(List.of(), List.of(), vectors, false));
  }

  private static BitSet findMatches(RowFilter filter, RandomTable table) {
    BitSet matches = new BitSet();
    int[] selected = new int[RowBatch.MAX_ROW_COUNT];
    int firstRow = 0;
    for (RowBatch batch : table.batches()) {
      int count = filter.selectRows(batch, selected);
      for (int i = 0; i < count; i++) {
        matches.set(firstRow + selected[i]);
      }
      firstRow += batch.rowCount();
    }
    return matches;
  }

  private static Expression createPredicate(
      Random random, List<Column> columns, List<List<ScalarValue>> rows, int depth) {
    Column column = columns.get(random.nextInt(columns.size()));
    List<ScalarValue> values =
        random.ints(3, 0, rows.size()).mapToObj(row -> rows.get(row).get(column.id())).toList();
    int choice = random.nextInt(depth == 0 ? 7 : 10);
    if (choice == 0 || column.type().isNested()) {
      return new Expression.IsNull(column);
    }
    ComparisonOperator operator =
        ComparisonOperator.values()[random.nextInt(ComparisonOperator.values().length)];
    Literal literal = new Literal(column.type(), values.getFirst());
    return switch (choice) {
      case 1 -> new Expression.InList(column, values);
      case 2 -> new Expression.Comparison(operator, literal, column);
      case 3 -> new Expression.Comparison(ComparisonOperator.EQUAL, column, literal);
      case 7 -> new Expression.Not(createPredicate(random, columns, rows, depth - 1));
      case 8 ->
          new Expression.Or(
              Stream.generate(() -> createPredicate(random, columns, rows, depth - 1))
                  .limit(2)
                  .toList());
      case 9 ->
          new Expression.And(
              Stream.generate(() -> createPredicate(random, columns, rows, depth - 1))
                  .limit(2)
                  .toList());
      default -> new Expression.Comparison(operator, column, literal);
    };
  }
}
