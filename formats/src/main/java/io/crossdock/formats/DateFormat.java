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
  static final Pattern YEAR_LAST_DATE =
      Pattern.compile("(\\d{1,2})([./-]) ?(\\d{1,2})\\2 ?(\\d{4}|\\d{2})((?:[ T,].*)?)");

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

  /** Returns the order of the first of {@code dates} that shows one. */
  static @Nullable DateOrder findOrder(List<String> dates, boolean isCopy) {
    return dates.stream()
        .filter(date ->
            date.length() > 2
                && !(Character.isDigit(date.charAt(1)) && Character.isDigit(date.charAt(2))))
        .map(YEAR_LAST_DATE::matcher)
        .filter(Matcher::matches)
        .flatMap(date -> findOrder(date, isCopy).stream())
        .findFirst()
        .orElse(null);
  }

  /**
   * A date with periods starts with the day wherever that spelling is used, but PostgreSQL's COPY
   * reads the month first.
   */
  private static Optional<DateOrder> findOrder(Matcher date, boolean isCopy) {
    if (Integer.parseInt(date.group(3)) > 12) {
      return Optional.of(DateOrder.MDY);
    }
    return Integer.parseInt(date.group(1)) > 12 || (date.group(2).equals(".") && !isCopy)
        ? Optional.of(DateOrder.DMY)
        : Optional.empty();
  }

  private @Nullable DateOrder selectOrder(Matcher date) {
    if (hasOption) {
      return dateOrder;
    }
    // Reading an event's 04.16.2026 would hide that its producer's 04.03.2026 is misread.
    if (inputOrder == null && date.group(2).equals(".")) {
      return DateOrder.DMY;
    }
    return findOrder(date, isCopy).orElse(dateOrder);
  }

  /** Returns any other spelling unchanged. */
  public String normalizeDate(String value) {
    Matcher date = YEAR_LAST_DATE.matcher(value);
    if (!date.matches()) {
      return value;
    }
    DateOrder order = selectOrder(date);
    boolean needsOrder = Integer.parseInt(date.group(1)) != Integer.parseInt(date.group(3));
    if ((order == null && needsOrder) || (date.group(4).length() == 2 && !hasOption)) {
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
    String month = date.group(order == DateOrder.DMY ? 3 : 1);
    String day = date.group(order == DateOrder.DMY ? 1 : 3);
    if (Integer.parseInt(month) > 12) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "\"%s\" is no date in the order %s; correct the value, or set the option date_order"
              .formatted(value, order));
    }
    return month + "/" + day + "/" + date.group(4) + date.group(5);
  }

  public static boolean isDateType(DataType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }
}
