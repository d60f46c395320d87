package io.crossdock.plan.stream;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The {@code reason} of an error table's row that stands for {@code rowCount} equal rows. No other
 * reason starts with a digit.
 */
public record CountedReason(String reason, long rowCount) {
  private static final Pattern COUNT_PREFIX = Pattern.compile("([0-9]{1,19}) rows: ");

  public static CountedReason parseText(String text) {
    Matcher prefix = COUNT_PREFIX.matcher(text);
    return prefix.lookingAt()
        ? new CountedReason(text.substring(prefix.end()), Long.parseLong(prefix.group(1)))
        : new CountedReason(text, 1);
  }

  public String formatText() {
    return rowCount == 1 ? reason : rowCount + " rows: " + reason;
  }
}
