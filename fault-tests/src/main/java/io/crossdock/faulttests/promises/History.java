package io.crossdock.faulttests.promises;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** Collects operations and faults, and appends each to a JSON Lines file. Thread-safe. */
final class History implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();

  private final long originNanos = System.nanoTime();
  private final List<Operation> operations = new ArrayList<>();
  private final List<FaultInterval> faults = new ArrayList<>();
  private final Writer writer;

  History(Path file) throws IOException {
    writer = Files.newBufferedWriter(file);
    writeLine(Map.of("version", 1, "origin", Instant.now().toString()));
  }

  long readNanos() {
    return System.nanoTime() - originNanos;
  }

  synchronized void addOperation(Operation operation) {
    operations.add(operation);
    writeLine(operation);
  }

  synchronized void addFault(FaultInterval fault) {
    faults.add(fault);
    writeLine(fault);
  }

  synchronized List<Operation> getOperations() {
    return List.copyOf(operations);
  }

  synchronized List<FaultInterval> getFaults() {
    return List.copyOf(faults);
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }

  private void writeLine(Object entry) {
    try {
      writer.write(JSON.writeValueAsString(entry) + "\n");
      writer.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
