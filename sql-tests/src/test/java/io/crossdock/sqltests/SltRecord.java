package io.crossdock.sqltests;

import java.util.ArrayList;
import java.util.List;

/**
 * One record of a file in the sqllogictest format.
 *
 * @param header the words of the first line, such as {@code query II rowsort} or {@code statement
 *     error 22012}
 */
record SltRecord(int lineNumber, List<String> header, String sql, List<String> expectedLines) {
  /** Returns the records that apply to PostgreSQL, up to the first {@code halt}. */
  static List<SltRecord> parseRecords(List<String> lines) {
    List<SltRecord> records = new ArrayList<>();
    boolean isSkipped = false;
    for (int index = 0; index < lines.size(); index++) {
      List<String> header = List.of(lines.get(index).strip().split(" +"));
      switch (header.getFirst()) {
        case "skipif" -> isSkipped |= header.get(1).equals("postgresql");
        case "onlyif" -> isSkipped |= !header.get(1).equals("postgresql");
        case "halt" -> {
          if (!isSkipped) {
            return records;
          }
          isSkipped = false;
        }
        case "statement", "query" -> {
          List<String> body =
              lines.subList(index + 1, lines.size()).stream()
                  .takeWhile(line -> !line.isEmpty())
                  .toList();
          int separatorIndex = body.contains("----") ? body.indexOf("----") : body.size();
          if (!isSkipped) {
            records.add(
                new SltRecord(
                    index + 1,
                    header,
                    String.join("\n", body.subList(0, separatorIndex)),
                    body.stream().skip(separatorIndex + 1L).toList()));
          }
          index += body.size();
          isSkipped = false;
        }
        default -> {}
      }
    }
    return records;
  }

  boolean isQuery() {
    return header.getFirst().equals("query");
  }

  boolean expectsError() {
    return header.contains("error");
  }
}
