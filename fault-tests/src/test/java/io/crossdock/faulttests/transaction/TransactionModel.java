package io.crossdock.faulttests.transaction;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One transaction under the conflict table of docs/jobs.md. A statement becomes an {@link Effect}
 * on the tables, columns and rows that it saw, and the commit applies the effects to the committed
 * state. Objects serve as identities.
 */
final class TransactionModel {
  /** The statement is invalid in the state, or its effect conflicts with another commit. */
  static final class RejectedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  record Column(Object id, String name) {}

  /** An update gives a row a new {@code version}. A NULL has no entry. */
  record Row(Object version, Map<Object, Integer> valuesByColumnId) {
    Row(Map<Object, Integer> valuesByColumnId) {
      this(new Object(), valuesByColumnId);
    }
  }

  /** The first column is {@code id}, which is never NULL and never altered. */
  record Table(Object id, List<Column> columns, List<Row> rows) {
    Optional<Object> findColumnId(String name) {
      return columns.stream()
          .filter(column -> column.name().equals(name))
          .map(Column::id)
          .findFirst();
    }

    Object getColumnId(String name) {
      return findColumnId(name).orElseThrow(RejectedException::new);
    }

    int getKey(Row row) {
      return Objects.requireNonNull(row.valuesByColumnId().get(columns.getFirst().id()));
    }

    List<Integer> listKeys() {
      return rows.stream().map(this::getKey).toList();
    }

    List<Row> createRows(Collection<Integer> keys) {
      return keys.stream().map(key -> new Row(Map.of(columns.getFirst().id(), key))).toList();
    }

    Table withColumns(Stream<Column> newColumns) {
      return new Table(id, newColumns.toList(), rows);
    }

    /** Rejects the change if a removed row or the column of an added value is missing. */
    Table replaceRows(List<Row> removedRows, List<Row> addedRows) {
      Set<Object> columnIds = columns.stream().map(Column::id).collect(Collectors.toSet());
      require(rows.containsAll(removedRows));
      addedRows.forEach(row -> require(columnIds.containsAll(row.valuesByColumnId().keySet())));
      return new Table(
          id,
          columns,
          Stream.concat(rows.stream().filter(row -> !removedRows.contains(row)), addedRows.stream())
              .toList());
    }

    /** Returns the header, and then the sorted rows. */
    List<String> formatLines() {
      return Stream.concat(
              Stream.of(columns.stream().map(Column::name).collect(Collectors.joining("|"))),
              rows.stream()
                  .map(row ->
                      columns.stream()
                          .map(column -> String.valueOf(row.valuesByColumnId().get(column.id())))
                          .collect(Collectors.joining("|")))
                  .sorted())
          .toList();
    }
  }

  /** The tables of one schema, and the target of its only sink. */
  static final class State {
    final Map<String, Table> tables = new LinkedHashMap<>();
    @Nullable Object sinkTableId;

    State createCopy() {
      State copy = new State();
      copy.tables.putAll(tables);
      copy.sinkTableId = sinkTableId;
      return copy;
    }

    Optional<Table> findTable(String name) {
      return Optional.ofNullable(tables.get(name));
    }

    /** Returns the current version of {@code expected}, which must still have {@code name}. */
    Table getSameTable(String name, Table expected) {
      return findTable(name)
          .filter(table -> table.id().equals(expected.id()))
          .orElseThrow(RejectedException::new);
    }

    Map<String, List<String>> formatTables() {
      Map<String, List<String>> linesByName = new TreeMap<>();
      tables.forEach((name, table) -> linesByName.put(name, table.formatLines()));
      return linesByName;
    }
  }

  interface Effect {
    /** Changes {@code state}, which is a committed state with the earlier effects. */
    void applyTo(State state);
  }

  /** A statement, and the function that stages its effects. */
  record Operation(String sql, boolean isAppend, Consumer<TransactionModel> action) {}

  /** A table as a statement saw it, and its name in a {@link State}. */
  record Resolution(String name, Table table) {}

  static final String TEMPORARY_PREFIX = "pg_temp.";

  private final boolean isRepeatableRead;
  private final List<Effect> effects = new ArrayList<>();

  /** The versions that the committed state must still have at the commit. */
  private final List<Resolution> expectedVersions = new ArrayList<>();

  /** The first committed version of a table, by its id and by each name under which it was used. */
  private final Map<Object, Resolution> firstVersions = new HashMap<>();

  private final Map<Object, Resolution> statementVersions = new HashMap<>();
  private final Set<Object> accessedTableIds = new HashSet<>();
  private final Set<Object> statementTableIds = new HashSet<>();
  private @Nullable State snapshot;
  private State view = new State();
  private int savepointEffectCount;
  private int savepointVersionCount;

  TransactionModel(boolean isRepeatableRead) {
    this.isRepeatableRead = isRepeatableRead;
  }

  static void require(boolean condition) {
    if (!condition) {
      throw new RejectedException();
    }
  }

  /** Selects what the next statement reads. Rejects if a staged effect has a conflict with it. */
  void startStatement(State committed) {
    if (snapshot == null || !isRepeatableRead) {
      snapshot = committed;
    }
    view = applyEffects(snapshot);
  }

  /** Returns false, and has no effect, if the statement would fail. */
  boolean tryExecute(Operation operation) {
    int effectCount = effects.size();
    int versionCount = expectedVersions.size();
    statementVersions.clear();
    statementTableIds.clear();
    try {
      operation.action().accept(this);
      view = applyEffects(getSnapshot());
    } catch (RejectedException _) {
      rollBackTo(effectCount, versionCount);
      return false;
    }
    statementVersions.forEach(firstVersions::putIfAbsent);
    accessedTableIds.addAll(statementTableIds);
    return true;
  }

  /** Returns the next committed state, or nothing if the commit must fail. */
  Optional<State> tryCommit(State committed) {
    try {
      expectedVersions.forEach(
          expected -> require(expected.table().equals(committed.tables.get(expected.name()))));
      State state = applyEffects(committed);
      state.tables.keySet().removeIf(name -> name.startsWith(TEMPORARY_PREFIX));
      return Optional.of(state);
    } catch (RejectedException _) {
      return Optional.empty();
    }
  }

  private State applyEffects(State committed) {
    State state = committed.createCopy();
    effects.forEach(effect -> effect.applyTo(state));
    return state;
  }

  State getSnapshot() {
    return Objects.requireNonNull(snapshot);
  }

  State getView() {
    return view;
  }

  void stageEffect(Effect effect) {
    effects.add(effect);
  }

  void createSavepoint() {
    savepointEffectCount = effects.size();
    savepointVersionCount = expectedVersions.size();
  }

  void rollBackToSavepoint() {
    rollBackTo(savepointEffectCount, savepointVersionCount);
  }

  private void rollBackTo(int effectCount, int versionCount) {
    effects.subList(effectCount, effects.size()).clear();
    expectedVersions.subList(versionCount, expectedVersions.size()).clear();
  }

  /** Resolves the name in a statement that neither reads nor writes rows. */
  Resolution resolveTable(String name) {
    return resolveExactName(
        view.tables.containsKey(TEMPORARY_PREFIX + name) ? TEMPORARY_PREFIX + name : name);
  }

  /** Resolves the name in a query or a table write. */
  Resolution accessTable(String name) {
    Resolution resolution = resolveTable(name);
    statementTableIds.add(resolution.table().id());
    return resolution;
  }

  Resolution resolveExactName(String name) {
    Table table = view.findTable(name).orElseThrow(RejectedException::new);
    getSnapshot()
        .findTable(name)
        .filter(committed -> committed.id().equals(table.id()))
        .ifPresent(committed -> {
          statementVersions.put(name, new Resolution(name, committed));
          statementVersions.put(table.id(), new Resolution(name, committed));
        });
    return new Resolution(name, table);
  }

  boolean hasAccessedRows(Table table) {
    return accessedTableIds.contains(table.id());
  }

  /** Requires at the commit that {@code target} is as the transaction first saw it, if it did. */
  void stageDiscardCheck(Resolution target, boolean isReadByStatement) {
    Map<Object, Resolution> versions = new HashMap<>(firstVersions);
    if (isReadByStatement || isRepeatableRead) {
      statementVersions.forEach(versions::putIfAbsent);
    }
    boolean isCommitted = statementVersions.containsKey(target.name());
    List<Object> keys =
        isCommitted ? List.of(target.table().id(), target.name()) : List.of(target.table().id());
    keys.stream().map(versions::get).filter(Objects::nonNull).forEach(expectedVersions::add);
  }
}
