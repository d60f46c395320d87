package io.crossdock.execution.function.format;

import static io.crossdock.execution.function.kernel.Kernels.mapRows;
import static io.crossdock.execution.function.kernel.Trait.FLOATING_POINT_ONLY;

import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.Interval;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.LastValueCache;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Conversions to and from text by a template, which is the second argument. */
public final class FormattingFunctions {
  private FormattingFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    table
        .define(
            "to_char",
            "Formats a date or time with patterns such as `YYYY-MM-DD HH24:MI:SS`, `Mon`, `Day`, `IW` and `Q`, and the modifiers `FM` and `TH`.")
        .add(
            "timestamptz, text -> text",
            formatTimes(row -> new DateTimePrinter(row.getLong(0), row.getZone())))
        .add(
            "timestamp, text -> text",
            formatTimes(row -> new DateTimePrinter(row.getLong(0), null)))
        .add(
            "time, text -> text",
            formatTimes(row -> new DateTimePrinter(new Interval(0, 0, row.getLong(0)))))
        .add("interval, text -> text", formatTimes(row -> new DateTimePrinter(row.getInterval(0))));
    KernelFactory exact =
        mapTemplate(
            NumberTemplate::new,
            (row, template) -> template.formatNumber(row.getDecimal(0), RoundingMode.HALF_UP));
    table
        .define(
            "to_char",
            "Formats a number with the patterns `9`, `0`, `.`, `,`, `D`, `G`, `S`, `MI`, `PL`, `SG`, `PR`, `TH` and `FM`.")
        .add("numeric, text -> text", exact)
        .add("double, text -> text", formatFloatingPoint(Casts.DOUBLE_DIGITS), FLOATING_POINT_ONLY)
        .add("real, text -> text", formatFloatingPoint(Casts.REAL_DIGITS), FLOATING_POINT_ONLY);
    table
        .define("to_date", "Parses a date with the patterns of `to_char`.")
        .add(
            "text, text -> date",
            mapTemplate(
                DateTimeTemplate::parseTemplate,
                (row, template) -> scanDateTime(row, template).getEpochDay()));
    table
        .define("to_timestamp", "Parses a timestamp with the patterns of `to_char`.")
        .add(
            "text, text -> timestamptz",
            mapTemplate(
                DateTimeTemplate::parseTemplate,
                (row, template) -> scanDateTime(row, template).getInstant(row.getZone())));
    table
        .define(
            "lenient_to_date", "Internal: `to_date` that takes the last value of a repeated field.")
        .add(
            "text, text -> date",
            mapTemplate(
                DateTimeTemplate::parseTemplate,
                (row, template) -> scanLastValues(row, template).getEpochDay()));
    table
        .define("lenient_to_timestamp", "Internal: the same for `to_timestamp`.")
        .add(
            "text, text -> timestamptz",
            mapTemplate(
                DateTimeTemplate::parseTemplate,
                (row, template) -> scanLastValues(row, template).getInstant(row.getZone())));
    table
        .define("to_number", "Parses a number with the patterns of `to_char`.")
        .add(
            "text, text -> numeric",
            (_, _) -> DataType.NUMERIC,
            mapTemplate(
                NumberTemplate::new, (row, template) -> template.parseNumber(row.getString(0))));
  }

  private static DateTimeScanner scanDateTime(Arguments row, DateTimeTemplate template) {
    return new DateTimeScanner(row.getString(0), template, /* overwritesFields= */ false);
  }

  private static DateTimeScanner scanLastValues(Arguments row, DateTimeTemplate template) {
    return new DateTimeScanner(row.getString(0), template, /* overwritesFields= */ true);
  }

  private static KernelFactory formatFloatingPoint(MathContext digits) {
    return mapTemplate(
        NumberTemplate::new,
        (row, template) -> template.formatFloatingPoint(row.getDouble(0), digits.getPrecision()));
  }

  private static KernelFactory formatTimes(Function<Arguments, DateTimePrinter> printerFactory) {
    return mapTemplate(
        DateTimeTemplate::parseTemplate,
        (row, template) ->
            row.getLength(1) == 0
                ? ScalarValue.ofNull()
                : printerFactory.apply(row).formatTemplate(template));
  }

  private static <T> KernelFactory mapTemplate(
      Function<String, T> parser, BiFunction<Arguments, T, Object> function) {
    return site -> {
      LastValueCache<String, T> templates =
          new LastValueCache<>(parser.compose(Arguments::checkPattern));
      return mapRows(row -> function.apply(row, templates.getValue(row.getString(1))))
          .createKernel(site);
    };
  }
}
