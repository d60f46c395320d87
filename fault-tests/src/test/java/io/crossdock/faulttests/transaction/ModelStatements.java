package io.crossdock.faulttests.transaction;

import static io.crossdock.faulttests.transaction.TransactionModel.TEMPORARY_PREFIX;
import static io.crossdock.faulttests.transaction.TransactionModel.require;

import io.crossdock.faulttests.transaction.TransactionModel.Column;
import io.crossdock.faulttests.transaction.TransactionModel.Operation;
import io.crossdock.faulttests.transaction.TransactionModel.Resolution;
import io.crossdock.faulttests.transaction.TransactionModel.Row;
import io.crossdock.faulttests.transaction.TransactionModel.Table;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The writing statements, each as SQL and as its effect in a {@link TransactionModel}. */
final class ModelStatements {
  /** The only value in the file of {@link #copyFile}. */
  static final int COPIED_KEY = 0;

  private ModelStatements() {}

  static Operation insertValue(String name, String columnName, int value) {
    return new Operation(
        "INSERT INTO %s (id, %s) VALUES (%3$d, %3$d)".formatted(name, columnName, value),
        true,
        model -> {
          Resolution target = model.accessTable(name);
          Row row =
              new Row(
                  Map.of(
                      target.table().getColumnId("id"),
                      value,
                      target.table().getColumnId(columnName),
                      value));
          stageRows(model, target, List.of(), List.of(row));
        });
  }

  static Operation copyFile(String name, Path file) {
    return new Operation(
        "COPY %s (id) FROM '%s' (FORMAT csv, HEADER false)".formatted(name, file),
        true,
        model -> {
          Resolution target = model.accessTable(name);
          stageRows(model, target, List.of(), target.table().createRows(List.of(COPIED_KEY)));
        });
  }

  static Operation insertKeys(String name, String sourceName) {
    return new Operation(
        "INSERT INTO %s (id) SELECT id FROM %s".formatted(name, sourceName),
        true,
        model -> {
          Resolution target = model.accessTable(name);
          stageRows(
              model, target, List.of(), target.table().createRows(readKeys(model, sourceName)));
        });
  }

  static Operation insertKeysThroughView(String name, String sourceName, String viewName) {
    return defineOperation(
        "CREATE VIEW %1$s AS SELECT id FROM %2$s; %3$s; DROP VIEW %1$s"
            .formatted(viewName, sourceName, insertKeys(name, viewName).sql()),
        model -> {
          resolvePermanentTable(model, sourceName);
          insertKeys(name, sourceName).action().accept(model);
        });
  }

  static Operation mergeKeys(String name, String sourceName) {
    return defineOperation(
        "MERGE INTO %s t USING %s s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)"
            .formatted(name, sourceName),
        model -> {
          Resolution target = model.accessTable(name);
          List<Integer> newKeys =
              readKeys(model, sourceName).stream()
                  .filter(key -> !target.table().listKeys().contains(key))
                  .toList();
          stageRows(model, target, List.of(), target.table().createRows(newKeys));
        });
  }

  static Operation replaceKeys(String name, String sourceName) {
    return defineOperation(
        "INSERT INTO %s (id) REPLACE WHERE id > 1 SELECT id FROM %s WHERE id > 1"
            .formatted(name, sourceName),
        model -> {
          Resolution target = model.accessTable(name);
          List<Integer> newKeys =
              readKeys(model, sourceName).stream().filter(key -> key > 1).toList();
          stageRows(
              model,
              target,
              selectRows(target.table(), key -> key > 1),
              target.table().createRows(newKeys));
        });
  }

  static Operation deleteKeys(String name, String sourceName) {
    return defineOperation(
        "DELETE FROM %s t USING %s s WHERE t.id = s.id".formatted(name, sourceName),
        model -> {
          Resolution target = model.accessTable(name);
          stageRows(
              model,
              target,
              selectRows(target.table(), readKeys(model, sourceName)::contains),
              List.of());
        });
  }

  static Operation updateColumn(String name, String columnName, String sourceColumnName) {
    return defineOperation(
        "UPDATE %s SET %s = %s + 1000".formatted(name, columnName, sourceColumnName),
        model -> {
          Resolution target = model.accessTable(name);
          Table table = target.table();
          Object columnId = table.getColumnId(columnName);
          Object sourceId = table.getColumnId(sourceColumnName);
          UnaryOperator<Row> update =
              row -> {
                Map<Object, Integer> values = new HashMap<>(row.valuesByColumnId());
                values.keySet().retainAll(table.columns().stream().map(Column::id).toList());
                Integer value = values.get(sourceId);
                values.compute(columnId, (_, _) -> value == null ? null : value + 1000);
                return new Row(values);
              };
          stageRows(model, target, table.rows(), table.rows().stream().map(update).toList());
        });
  }

  static Operation overwriteTable(String name, String sourceName) {
    return defineOperation(
        "INSERT OVERWRITE %s (id) SELECT id FROM %s".formatted(name, sourceName),
        model -> {
          List<Integer> keys = readKeys(model, sourceName);
          stageOverwrite(model, model.accessTable(name), keys, name.equals(sourceName));
        });
  }

  static Operation truncateTable(String name) {
    return defineOperation(
        "TRUNCATE " + name,
        model -> stageOverwrite(model, model.resolveTable(name), List.of(), false));
  }

  static Operation createTable(String name, String sourceName) {
    return defineOperation(
        "CREATE TABLE IF NOT EXISTS %s AS TABLE %s".formatted(name, sourceName),
        model -> stageCopy(model, name, model.accessTable(sourceName).table()));
  }

  static Operation createTemporaryTable(String name, String sourceName) {
    return defineOperation(
        "CREATE TEMP TABLE %s AS TABLE %s".formatted(name, sourceName),
        model -> stageCopy(model, TEMPORARY_PREFIX + name, model.accessTable(sourceName).table()));
  }

  static Operation replaceTable(String name, String sourceName, boolean isRecursive) {
    String query =
        isRecursive
            ? "WITH RECURSIVE r AS (TABLE %s UNION ALL SELECT * FROM r WHERE id < 0) TABLE r"
            : "TABLE %s";
    return defineOperation(
        "CREATE OR REPLACE TABLE %s AS %s".formatted(name, query.formatted(sourceName)),
        model -> {
          Resolution source = model.accessTable(sourceName);
          if (model.getView().tables.containsKey(name)) {
            stageDrop(model, model.resolveExactName(name), source.name().equals(name));
          }
          stageCopy(model, name, source.table());
        });
  }

  static Operation dropTable(String name) {
    return defineOperation(
        "DROP TABLE " + name, model -> stageDrop(model, model.resolveTable(name), false));
  }

  static Operation renameTable(String name, String newName) {
    return defineOperation(
        "ALTER TABLE %s RENAME TO %s".formatted(name, newName),
        model -> {
          Resolution target = model.resolveTable(name);
          String newKey = target.name().equals(name) ? newName : TEMPORARY_PREFIX + newName;
          model.stageEffect(state -> {
            require(
                state.tables.put(newKey, state.getSameTable(target.name(), target.table()))
                    == null);
            state.tables.remove(target.name());
          });
        });
  }

  static Operation addColumn(String name, String columnName) {
    return defineOperation(
        "ALTER TABLE %s ADD %s int".formatted(name, columnName),
        model -> {
          Column column = new Column(new Object(), columnName);
          stageEdit(
              model,
              model.resolveTable(name),
              table -> {
                require(table.findColumnId(columnName).isEmpty());
                return table.withColumns(
                    Stream.concat(table.columns().stream(), Stream.of(column)));
              });
        });
  }

  static Operation dropColumn(String name, String columnName) {
    return defineOperation(
        "ALTER TABLE %s DROP %s".formatted(name, columnName),
        model -> {
          Resolution target = model.resolveTable(name);
          Column column = new Column(target.table().getColumnId(columnName), columnName);
          require(!target.table().id().equals(model.getView().sinkTableId));
          if (model.hasAccessedRows(target.table())) {
            model.stageDiscardCheck(target, false);
          }
          stageEdit(
              model,
              target,
              table -> {
                require(table.columns().contains(column));
                return table.withColumns(
                    table.columns().stream().filter(other -> !other.equals(column)));
              });
        });
  }

  static Operation renameColumn(String name, String columnName, String newName) {
    return defineOperation(
        "ALTER TABLE %s RENAME %s TO %s".formatted(name, columnName, newName),
        model -> {
          Resolution target = model.resolveTable(name);
          Column column = new Column(target.table().getColumnId(columnName), columnName);
          stageEdit(
              model,
              target,
              table -> {
                require(table.columns().contains(column) && table.findColumnId(newName).isEmpty());
                return table.withColumns(
                    table.columns().stream()
                        .map(other ->
                            other.equals(column) ? new Column(column.id(), newName) : other));
              });
        });
  }

  static Operation widenColumn(String name, String columnName) {
    return defineOperation(
        "ALTER TABLE %s ALTER %s TYPE bigint".formatted(name, columnName),
        model -> model.resolveTable(name).table().getColumnId(columnName));
  }

  static Operation partitionTable(String name) {
    return defineOperation(
        "ALTER TABLE %s SET (partitioning = 'bucket(id, 2)', sorted_by = 'id')".formatted(name),
        model -> model.resolveTable(name));
  }

  static Operation grantSelect(String name) {
    return defineOperation(
        "GRANT SELECT ON %s TO public".formatted(name),
        model -> resolvePermanentTable(model, name));
  }

  static Operation expireSnapshots(String name) {
    return defineOperation(
        "CALL system.expire_snapshots('%s')".formatted(name), model -> model.resolveTable(name));
  }

  static Operation createSink(String name, String sourceName) {
    return defineOperation(
        "CREATE SINK %1$s_sink INTO %2$s (id) AS SELECT id FROM public.%1$s"
            .formatted(sourceName, name),
        model -> {
          Resolution target = model.resolveTable(name);
          model.stageEffect(state -> {
            require(state.sinkTableId == null);
            state.sinkTableId = state.getSameTable(name, target.table()).id();
          });
        });
  }

  static Operation dropSink(String sourceName) {
    return defineOperation(
        "DROP SINK %s_sink".formatted(sourceName),
        model ->
            model.stageEffect(state -> {
              require(state.sinkTableId != null);
              state.sinkTableId = null;
            }));
  }

  /** Stands for the checkpoint in which the sink appends an event. */
  static Operation appendEvent(int key) {
    return new Operation(
        "-- event " + key,
        true,
        model ->
            model.stageEffect(state ->
                state.tables.replaceAll((_, table) ->
                    table.id().equals(state.sinkTableId)
                        ? table.replaceRows(List.of(), table.createRows(List.of(key)))
                        : table)));
  }

  static Operation createSavepoint() {
    return new Operation("SAVEPOINT s", true, TransactionModel::createSavepoint);
  }

  static Operation rollBackToSavepoint() {
    return new Operation("ROLLBACK TO s", true, TransactionModel::rollBackToSavepoint);
  }

  private static Operation defineOperation(String sql, Consumer<TransactionModel> action) {
    return new Operation(sql, false, action);
  }

  private static void resolvePermanentTable(TransactionModel model, String name) {
    require(model.resolveTable(name).name().equals(name));
  }

  private static List<Integer> readKeys(TransactionModel model, String name) {
    return model.accessTable(name).table().listKeys();
  }

  private static List<Row> selectRows(Table table, IntPredicate keyFilter) {
    return table.rows().stream().filter(row -> keyFilter.test(table.getKey(row))).toList();
  }

  private static void stageEdit(
      TransactionModel model, Resolution target, UnaryOperator<Table> edit) {
    model.stageEffect(state ->
        state.tables.put(
            target.name(), edit.apply(state.getSameTable(target.name(), target.table()))));
  }

  private static void stageRows(
      TransactionModel model, Resolution target, List<Row> removedRows, List<Row> addedRows) {
    stageEdit(model, target, table -> table.replaceRows(removedRows, addedRows));
  }

  private static void stageOverwrite(
      TransactionModel model, Resolution target, List<Integer> keys, boolean isReadByStatement) {
    List<Row> rows = target.table().createRows(keys);
    model.stageDiscardCheck(target, isReadByStatement);
    stageEdit(model, target, table -> table.replaceRows(table.rows(), rows));
  }

  private static void stageDrop(
      TransactionModel model, Resolution target, boolean isReadByStatement) {
    model.stageDiscardCheck(target, isReadByStatement);
    model.stageEffect(state -> {
      require(!state.getSameTable(target.name(), target.table()).id().equals(state.sinkTableId));
      state.tables.remove(target.name());
    });
  }

  private static void stageCopy(TransactionModel model, String name, Table source) {
    Table copy = new Table(new Object(), source.columns(), source.rows());
    model.stageEffect(state -> require(state.tables.put(name, copy) == null));
  }
}
