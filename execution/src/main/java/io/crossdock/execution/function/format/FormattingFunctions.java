package io.crossdock.execution.function.format;

import static io.crossdock.execution.function.kernel.Kernels.mapRows;
import static io.crossdock.execution.function.kernel.Trait.FLOATING_POINT_ONLY;

import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.Interval;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.LastValueCache;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.text.TextBuffer;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Conversions to and from text by a template, which is the second argument. */
public final class FormattingFunctions {
  /** Bounds the size of a table of formatted days. */
  private static final int MAX_DAY_TEMPLATE_LENGTH = 64;

  private FormattingFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    table
        .define(
            "to_char",
            "Formats a date or time with patterns such as `YYYY-MM-DD HH24:MI:SS`, `Mon`, `Day`, `IW` and `Q`, and the modifiers `FM` and `TH`.")
        .add(
            "timestamptz, text -> text",
            formatTimes((row, output) ->
                new DateTimePrinter(
                    row.getLong(0), row.getZone(), row.getSite().context().timeZone(), output)))
        .add(
            "timestamp, text -> text",
            formatTimes((row, output) -> new DateTimePrinter(row.getLong(0), null, "", output)))
        .add(
            "time, text -> text",
            formatTimes(
                (row, output) -> new DateTimePrinter(new Interval(0, 0, row.getLong(0)), output)))
        .add(
            "interval, text -> text",
            formatTimes((row, output) -> new DateTimePrinter(row.getInterval(0), output)));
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

  /** Returns whether {@code to_char} gives all times of a day the same text. */
  public static boolean formatsOnlyTheDay(String template) {
    return template.length() <= MAX_DAY_TEMPLATE_LENGTH
        && DateTimeTemplate.parseTemplate(template).hasOnlyDayFields();
  }

  private static KernelFactory formatTimes(
      BiFunction<Arguments, TextBuffer, DateTimePrinter> printerFactory) {
    return site -> {
      LastValueCache<String, DateTimeTemplate> templates =
          new LastValueCache<>(
              text -> DateTimeTemplate.parseTemplate(Arguments.checkPattern(text)));
      boolean isConstant = site.areConstantFrom(1);
      Arguments row = new Arguments(site);
      TextBuffer output = new TextBuffer();
      return (arguments, rowCount, result) -> {
        DateTimeTemplate template = null;
        for (int i = 0; i < rowCount; i++) {
          if (row.moveTo(arguments, i).getLength(1) == 0) {
            result.appendNull();
            continue;
          }
          template =
              template == null || !isConstant ? templates.getValue(row.getString(1)) : template;
          output.clear();
          printerFactory.apply(row, output).appendTemplate(template);
          ((BytesVector) result).appendBytes(output.getData(), 0, output.getSize());
        }
      };
    };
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
