package io.crossdock.vector.text;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRulesProvider;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Time zone names and conversions between UTC and local time, by PostgreSQL's rules. */
public final class TimeZones {
  private static final Pattern POSIX_ZONE =
      Pattern.compile("(?:[a-z]{3,}|<[^>]*>)?([+-]?)(\\d{1,2})(?::(\\d\\d))?(?::(\\d\\d))?");
  private static final Pattern NUMERIC_OFFSET =
      Pattern.compile("([+-]?)(\\d{1,6}(?::\\d\\d){0,2})");
  private static final String ABBREVIATIONS =
      "z=+00 zulu=+00 ut=+00 utc=+00 gmt=+00 wet=+00 bst=+01 cet=+01 met=+01 cest=+02 mest=+02"
          + " eet=+02 eest=+03 sast=+02 pkt=+05 ict=+07 hkt=+08 sgt=+08 awst=+08 jst=+09"
          + " kst=+09 acst=+09:30 acdt=+10:30 aest=+10 aedt=+11 nzst=+12 nzdt=+13 nst=-03:30"
          + " ndt=-02:30 brt=-03 ast=-04 adt=-03 est=-05 edt=-04 cst=-06 cdt=-05 mst=-07 mdt=-06"
          + " pst=-08 pdt=-07 akst=-09 akdt=-08 hst=-10 ist=+02";

  /** Holds the names, which are loaded only when a zone other than UTC is used. */
  private static final class Names {
    static final Map<String, String> ZONE_IDS = new HashMap<>();
    static final Map<String, String> OFFSETS = new HashMap<>();

    static {
      ZoneRulesProvider.registerProvider(new MoscowStandardTime());
      ZoneId.getAvailableZoneIds().forEach(id -> ZONE_IDS.put(id.toLowerCase(Locale.ROOT), id));
      for (String entry : ABBREVIATIONS.split(" ")) {
        OFFSETS.put(entry.split("=")[0], entry.split("=")[1]);
      }
    }
  }

  private TimeZones() {}

  /**
   * Returns the zone of an IANA name, an abbreviation or a POSIX offset such as {@code UTC+2}, in
   * which a positive offset is west of Greenwich.
   */
  public static ZoneId parseZone(String name) {
    return requireZone(findZone(name, false), name);
  }

  /**
   * Like {@link #parseZone}, for the argument of a function, where {@code CET} is the abbreviation
   * of a fixed offset and not the zone of that name.
   */
  public static ZoneId parseZoneArgument(String name) {
    return requireZone(findZone(name, true), name);
  }

  /**
   * Like {@link #parseZoneArgument}, but a number needs a sign, and is east of Greenwich if it is
   * positive, as in a timestamp.
   */
  public static ZoneId parseOffsetOrZone(String name) {
    Matcher offset = NUMERIC_OFFSET.matcher(name.strip());
    if (!offset.matches()) {
      return parseZoneArgument(name);
    } else if (offset.group(1).isEmpty()) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the numeric time zone \"%s\" must start with + or -".formatted(name));
    }
    return DateTimeParser.parseOffset(offset.group(1), offset.group(2), name);
  }

  private static ZoneId requireZone(@Nullable ZoneId zone, String name) {
    if (zone == null) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "time zone \"%s\" not recognized".formatted(name));
    }
    return zone;
  }

  static @Nullable ZoneId findZone(String name, boolean prefersAbbreviation) {
    if (name.equals("UTC") || name.equals("Z")) {
      return ZoneOffset.UTC;
    }
    String lowerName = name.strip().toLowerCase(Locale.ROOT);
    String id = Names.ZONE_IDS.get(lowerName);
    if ((id == null || prefersAbbreviation) && Names.OFFSETS.containsKey(lowerName)) {
      id = Names.OFFSETS.get(lowerName);
    }
    if (id != null) {
      return ZoneId.of(id).normalized();
    }
    Matcher posix = POSIX_ZONE.matcher(lowerName);
    if (!posix.matches()) {
      return null;
    }
    int seconds = 0;
    for (int group = 2; group <= 4; group++) {
      seconds =
          seconds * 60 + (posix.group(group) == null ? 0 : Integer.parseInt(posix.group(group)));
    }
    try {
      return ZoneOffset.ofTotalSeconds(posix.group(1).equals("-") ? seconds : -seconds);
    } catch (DateTimeException _) {
      return null;
    }
  }

  /** Returns the offset east of UTC at an instant. */
  public static int getOffsetSeconds(ZoneId zone, long utcMicros) {
    if (zone instanceof ZoneOffset offset) {
      return offset.getTotalSeconds();
    }
    Instant instant = Instant.ofEpochSecond(Math.floorDiv(utcMicros, Dates.MICROS_PER_SECOND));
    return zone.getRules().getOffset(instant).getTotalSeconds();
  }

  public static long toLocal(ZoneId zone, long utcMicros) {
    return utcMicros + getOffsetSeconds(zone, utcMicros) * Dates.MICROS_PER_SECOND;
  }

  /**
   * Returns the instant of a local time. A skipped time has the offset before the transition, and a
   * repeated time the offset after it. The abbreviation MSK has that for both.
   */
  public static long toUtc(ZoneId zone, long localMicros) {
    ZoneOffset offset;
    if (zone instanceof ZoneOffset fixed) {
      offset = fixed;
    } else {
      LocalDateTime local =
          LocalDateTime.ofEpochSecond(
              Math.floorDiv(localMicros, Dates.MICROS_PER_SECOND), 0, ZoneOffset.UTC);
      ZoneOffsetTransition transition = zone.getRules().getTransition(local);
      offset =
          transition != null
                  && (transition.isOverlap() || zone.getId().equals(MoscowStandardTime.ID))
              ? transition.getOffsetAfter()
              : zone.getRules().getOffset(local);
    }
    return Dates.checkTimestamp(localMicros - offset.getTotalSeconds() * Dates.MICROS_PER_SECOND);
  }
}
