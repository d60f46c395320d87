package io.crossdock.formats;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.TextFormat.DateOrder;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites numeric dates whose year is last in the order that SQL literals have. The option
 * date_order or an unambiguous date of the file's sample decides an ambiguous one; otherwise it is
 * an error. So is a date of a file that has another order than the sample of the whole input. If
 * that sample shows no order, the month is first, as in PostgreSQL.
 */
public final class DateFormat {
  /** The numeric spelling from which a date column is inferred. */
  static final Pattern YEAR_LAST_DATE =
      Pattern.compile("(\\d{1,2})([./-]) ?(\\d{1,2})\\2 ?(\\d{4}|\\d{2})((?:[ T,].*)?)");

  /**
   * Three numbers of which the parser of SQL literals takes the first for the month, after any
   * weekday, time or zone.
   */
  private static final Pattern ORDERED_DATE =
      Pattern.compile(
          "(?is)(?<prefix>(?:[\\s,]|[a-z][a-z_/]*+|\\d{1,2}:[\\d:.]++|[+-]\\s*+[\\d:]++)*+)"
              + "(?<first>\\d{1,2})(?<separator>[./-]|[\\s,]++) ?(?<second>\\d{1,2})"
              + "(?:\\k<separator> ?|[\\s,]++)(?<year>\\d++)(?<suffix>(?!:).*)");

  /** Beside the name of a month, three numbers are a day, a year and a time. */
  private static final Pattern MONTH_NAME =
      Pattern.compile(
          "(?i)(?<![a-z_/])(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?"
              + "|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?)(?![a-z_/])");

  /** The parser of SQL literals rejects a longer value. */
  private static final int MAX_LENGTH = 128;

  private final boolean hasOption;
  private final boolean isCopy;
  private final @Nullable DateOrder dateOrder;

  /** The order of all files of the input; null for events. */
  private final @Nullable DateOrder inputOrder;

  /** Creates the spelling of events, which have no sample, so that each date stands alone. */
  public DateFormat(@Nullable DateOrder option) {
    hasOption = option != null;
    isCopy = false;
    dateOrder = option;
    inputOrder = null;
  }

  /** {@code sampleDates} has the first values of one file's date and timestamp columns. */
  public DateFormat(TextFormat format, List<String> sampleDates) {
    hasOption = format.dateOrder() != null;
    isCopy = format.isCopy();
    dateOrder = hasOption ? format.dateOrder() : findOrder(sampleDates, isCopy);
    DateOrder sampleOrder = format.sample() == null ? dateOrder : format.sample().dateOrder();
    inputOrder = sampleOrder == null ? DateOrder.MDY : sampleOrder;
  }

  /** Returns a match if the meaning of {@code value} depends on the date order. */
  static Optional<Matcher> matchDate(String value) {
    return value.length() > MAX_LENGTH
        ? Optional.empty()
        : Optional.of(ORDERED_DATE.matcher(value))
            .filter(date -> date.matches() && !MONTH_NAME.matcher(value).find());
  }

  /** Java, browsers and ICU write a narrow no-break space before AM and PM. */
  static String normalizeSpaces(String value) {
    return value.replace('\u202f', ' ').replace('\u00a0', ' ');
  }

  /** Returns the order of the first of {@code dates} that shows one. */
  static @Nullable DateOrder findOrder(List<String> dates, boolean isCopy) {
    return dates.stream()
        .filter(date ->
            date.length() > 2
                && !(Character.isDigit(date.charAt(1)) && Character.isDigit(date.charAt(2))))
        .flatMap(date -> matchDate(date).stream())
        .flatMap(date -> findOrder(date, isCopy).stream())
        .findFirst()
        .orElse(null);
  }

  /**
   * A date with periods starts with the day wherever that spelling is used, but PostgreSQL's COPY
   * reads the month first.
   */
  private static Optional<DateOrder> findOrder(Matcher date, boolean isCopy) {
    if (Integer.parseInt(date.group("second")) > 12) {
      return Optional.of(DateOrder.MDY);
    }
    return Integer.parseInt(date.group("first")) > 12
            || (date.group("separator").equals(".") && !isCopy)
        ? Optional.of(DateOrder.DMY)
        : Optional.empty();
  }

  private @Nullable DateOrder selectOrder(Matcher date) {
    if (hasOption) {
      return dateOrder;
    }
    // Reading an event's 04.16.2026 would hide that its producer's 04.03.2026 is misread.
    if (inputOrder == null && date.group("separator").equals(".")) {
      return DateOrder.DMY;
    }
    return findOrder(date, isCopy).orElse(dateOrder);
  }

  /** Changes only the spaces of any other spelling. */
  public String normalizeDate(String text) {
    String value = normalizeSpaces(text);
    Matcher date = matchDate(value).orElse(null);
    if (date == null) {
      return value;
    }
    DateOrder order = selectOrder(date);
    boolean needsOrder =
        Integer.parseInt(date.group("first")) != Integer.parseInt(date.group("second"));
    // A two-digit year can be first, unless a second field above 12 has shown the order.
    boolean canStartWithYear =
        date.group("year").length() <= 2 && !hasOption && order != DateOrder.MDY;
    if ((order == null && needsOrder) || canStartWithYear) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "the order of the fields of \"%s\" is ambiguous; set the option date_order to 'dmy' or 'mdy'"
              .formatted(value));
    } else if (needsOrder && inputOrder != null && order != inputOrder) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "\"%s\" has the order %s, which the first rows of the input do not show; correct the value, or set the option date_order"
              .formatted(value, order));
    }
    String month = date.group(order == DateOrder.DMY ? "second" : "first");
    String day = date.group(order == DateOrder.DMY ? "first" : "second");
    if (Integer.parseInt(month) > 12) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "\"%s\" is no date in the order %s; correct the value, or set the option date_order"
              .formatted(value, order));
    }
    return date.group("prefix")
        + month
        + "/"
        + day
        + "/"
        + date.group("year")
        + date.group("suffix");
  }

  public static boolean isDateType(DataType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }
}
