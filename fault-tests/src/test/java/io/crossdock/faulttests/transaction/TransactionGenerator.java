package io.crossdock.faulttests.transaction;

import static io.crossdock.faulttests.transaction.ModelStatements.addColumn;
import static io.crossdock.faulttests.transaction.ModelStatements.copyFile;
import static io.crossdock.faulttests.transaction.ModelStatements.createSavepoint;
import static io.crossdock.faulttests.transaction.ModelStatements.createTable;
import static io.crossdock.faulttests.transaction.ModelStatements.createTemporaryTable;
import static io.crossdock.faulttests.transaction.ModelStatements.deleteKeys;
import static io.crossdock.faulttests.transaction.ModelStatements.dropColumn;
import static io.crossdock.faulttests.transaction.ModelStatements.dropTable;
import static io.crossdock.faulttests.transaction.ModelStatements.expireSnapshots;
import static io.crossdock.faulttests.transaction.ModelStatements.grantSelect;
import static io.crossdock.faulttests.transaction.ModelStatements.insertKeys;
import static io.crossdock.faulttests.transaction.ModelStatements.insertKeysThroughView;
import static io.crossdock.faulttests.transaction.ModelStatements.insertValue;
import static io.crossdock.faulttests.transaction.ModelStatements.mergeKeys;
import static io.crossdock.faulttests.transaction.ModelStatements.overwriteTable;
import static io.crossdock.faulttests.transaction.ModelStatements.partitionTable;
import static io.crossdock.faulttests.transaction.ModelStatements.renameColumn;
import static io.crossdock.faulttests.transaction.ModelStatements.renameTable;
import static io.crossdock.faulttests.transaction.ModelStatements.replaceKeys;
import static io.crossdock.faulttests.transaction.ModelStatements.replaceTable;
import static io.crossdock.faulttests.transaction.ModelStatements.rollBackToSavepoint;
import static io.crossdock.faulttests.transaction.ModelStatements.truncateTable;
import static io.crossdock.faulttests.transaction.ModelStatements.updateColumn;
import static io.crossdock.faulttests.transaction.ModelStatements.widenColumn;

import io.crossdock.faulttests.transaction.TransactionModel.Operation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Generates transactions on the tables a and b, which start with the columns id, x and y. */
final class TransactionGenerator {
  /** The purpose of a sequence of statements. */
  enum Pattern {
    APPEND,
    REWRITE,
    DISCARD,
    MOVE_ROWS,
    ARCHIVE_TABLE,
    REPLACE_TABLE,
    SWAP_TABLES,
    USE_TEMPORARY_TABLE,
    ADD_COLUMN,
    DROP_COLUMN,
    SWAP_COLUMNS,
    MIGRATE_COLUMN,
    WIDEN_COLUMN,
    MOVE_ROWS_THROUGH_VIEW,
    ERASE_ROWS,
    REPARTITION
  }

  private final Random random;
  private final Path copiedFile;
  private int lastValue = 100;

  TransactionGenerator(Random random, Path copiedFile) {
    this.random = random;
    this.copiedFile = copiedFile;
  }

  int generateValue() {
    return ++lastValue;
  }

  Pattern choosePattern() {
    return chooseElement(List.of(Pattern.values()));
  }

  /**
   * Returns the statements of {@code pattern}, sometimes with a second pattern after a savepoint.
   */
  List<Operation> generateTransaction(Pattern pattern) {
    List<Operation> operations = new ArrayList<>(generateStatements(pattern, "a", "b"));
    if (random.nextInt(4) == 0) {
      List<Operation> nested = new ArrayList<>(List.of(createSavepoint()));
      nested.addAll(
          random.nextBoolean()
              ? generateStatements(choosePattern(), "a", "b")
              : generateStatements(choosePattern(), "b", "a"));
      if (random.nextBoolean()) {
        nested.add(rollBackToSavepoint());
      }
      operations.addAll(random.nextInt(operations.size() + 1), nested);
    }
    return operations;
  }

  private List<Operation> generateStatements(Pattern pattern, String name, String otherName) {
    String newColumn = "c" + generateValue();
    return switch (pattern) {
      case APPEND ->
          List.of(
              insertValue(name, "x", generateValue()),
              chooseElement(
                  List.of(
                      insertValue(name, "y", generateValue()),
                      insertKeys(name, otherName),
                      copyFile(name, copiedFile))));
      case REWRITE ->
          List.of(
              generateTransfer(name, otherName),
              random.nextBoolean()
                  ? updateColumn(name, "x", "x")
                  : generateTransfer(name, otherName));
      case DISCARD -> List.of(generateDiscard(name, chooseElement(List.of(name, otherName))));
      case MOVE_ROWS ->
          List.of(generateTransfer(otherName, name), generateDiscard(name, otherName));
      case ARCHIVE_TABLE ->
          List.of(
              createTable("c", chooseElement(List.of(name, otherName))),
              insertValue(name, "x", generateValue()));
      case REPLACE_TABLE ->
          List.of(
              replaceTable(name, name, random.nextBoolean()),
              insertValue(name, "x", generateValue()));
      case SWAP_TABLES ->
          random.nextBoolean()
              ? List.of(createTable("c", name), dropTable(name), renameTable("c", name))
              : List.of(
                  renameTable(name, "d"),
                  renameTable(otherName, name),
                  renameTable("d", otherName));
      case USE_TEMPORARY_TABLE ->
          random.nextBoolean()
              ? List.of(createTemporaryTable("c", name), truncateTable(name), insertKeys(name, "c"))
              : List.of(
                  dropColumn(name, "y"),
                  createTemporaryTable(name, otherName),
                  insertKeys(otherName, name),
                  dropTable(name));
      case ADD_COLUMN ->
          List.of(
              addColumn(name, newColumn),
              random.nextBoolean()
                  ? updateColumn(name, newColumn, "x")
                  : insertValue(name, newColumn, generateValue()));
      case DROP_COLUMN -> List.of(dropColumn(name, "x"), addColumn(name, newColumn));
      case SWAP_COLUMNS ->
          List.of(renameColumn(name, "x", newColumn), renameColumn(name, "y", "x"));
      case MIGRATE_COLUMN ->
          List.of(
              addColumn(name, newColumn),
              updateColumn(name, newColumn, "x"),
              dropColumn(name, "x"),
              renameColumn(name, newColumn, "x"));
      case WIDEN_COLUMN ->
          List.of(
              widenColumn(name, chooseElement(List.of("id", "x"))),
              grantSelect(name),
              generateTransfer(name, otherName));
      case MOVE_ROWS_THROUGH_VIEW ->
          List.of(
              insertKeysThroughView(otherName, name, "v" + generateValue()),
              generateDiscard(name, otherName));
      case REPARTITION -> List.of(partitionTable(name), generateTransfer(name, otherName));
      case ERASE_ROWS -> List.of(deleteKeys(name, otherName), expireSnapshots(name));
    };
  }

  private Operation generateTransfer(String name, String sourceName) {
    return chooseElement(
        List.of(
            insertKeys(name, sourceName),
            mergeKeys(name, sourceName),
            replaceKeys(name, sourceName),
            deleteKeys(name, sourceName)));
  }

  private Operation generateDiscard(String name, String sourceName) {
    return chooseElement(
        List.of(
            truncateTable(name),
            dropTable(name),
            overwriteTable(name, sourceName),
            replaceTable(name, sourceName, random.nextBoolean())));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
