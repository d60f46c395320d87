package io.crossdock.execution.function.format;

import java.time.ZonedDateTime;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/** The abbreviations of the IANA database. The JDK has only a zone's current ones. */
final class ZoneAbbreviations {
  private static final Map<String, String> IDS_BY_UPPER_NAME =
      DateTimeZone.getAvailableIDs().stream()
          .collect(Collectors.toMap(id -> id.toUpperCase(Locale.ROOT), Function.identity()));

  /** An abbreviation, or a POSIX zone such as {@code UTC+3} or {@code <+02>-02}. */
  private static final Pattern NAMED_OFFSET =
      Pattern.compile("(?:(?<plain>[A-Z]*)|<(?<quoted>[^>]*)>)[-+0-9:]*");

  private ZoneAbbreviations() {}

  /** Returns null if the offset of {@code time} has no name in the zone {@code zoneName}. */
  static @Nullable String findAbbreviation(String zoneName, ZonedDateTime time) {
    String upperName = zoneName.toUpperCase(Locale.ROOT);
    String id = IDS_BY_UPPER_NAME.get(upperName);
    DateTimeZone zone = id == null ? null : DateTimeZone.forID(id);
    long millis = time.toInstant().toEpochMilli();
    // The two libraries can have different versions of the database.
    if (zone != null && zone.getOffset(millis) == time.getOffset().getTotalSeconds() * 1000) {
      String name = zone.getNameKey(millis);
      // The name -00 marks a time before a location was inhabited.
      return Character.isLetter(name.charAt(0)) || name.equals("-00") ? name : null;
    }
    Matcher offset = NAMED_OFFSET.matcher(upperName);
    return offset.matches()
        ? Objects.requireNonNullElse(offset.group("plain"), offset.group("quoted"))
        : null;
  }
}
