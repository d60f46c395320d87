package io.crossdock.cli.command;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Converts a size such as {@code 512MB}, {@code 1.5g} or {@code 12GiB} to bytes. Units are binary.
 */
public final class ByteSizeConverter implements ITypeConverter<Long> {
  private static final Pattern SIZE_PATTERN =
      Pattern.compile("(\\d{1,15}(?:\\.\\d+)?) ?(?:([kmgt])i?)?b?");

  @Override
  public Long convert(String text) {
    Matcher matcher = SIZE_PATTERN.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size such as 512MB or 12GB");
    }
    int exponent = matcher.group(2) == null ? 0 : "kmgt".indexOf(matcher.group(2)) + 1;
    return (long) Math.scalb(Double.parseDouble(matcher.group(1)), 10 * exponent);
  }
}
