package io.crossdock.execution.function.format;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A parsed template of {@code to_char}, {@code to_date} and {@code to_timestamp}. */
record DateTimeTemplate(List<Item> items) {
  /**
   * A pattern such as {@code Mon}, as it was written, or literal text.
   *
   * @param isFillMode true with the prefix FM, or TM before a name, which remove padding
   * @param ordinalSuffix {@code TH}, {@code th} or empty
   */
  record Item(
      String text, boolean isLiteral, boolean isFillMode, String ordinalSuffix, String keyword) {
    Item(String text, boolean isLiteral, boolean isFillMode, String ordinalSuffix) {
      this(text, isLiteral, isFillMode, ordinalSuffix, text.toUpperCase(Locale.ROOT));
    }
  }

  // A keyword precedes those that are its prefixes.
  private static final String KEYWORDS =
      "A\\.D\\.|A\\.M\\.|AD|AM|B\\.C\\.|BC|CC|DAY|DDD|DD|DY|D|FF[1-6]|HH24|HH12|HH|IDDD|ID|IW|IYYY|IYY|IY|I|J|MI|MM|MONTH|MON|MS"
          + "|P\\.M\\.|PM|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|W|Y,YYY|YYYY|YYY|YY|Y|OF";
  private static final Pattern ITEM =
      Pattern.compile(
          "(?:FX|fx)|(?<fill>FM|fm)?(?<translation>TM|tm)?(?<keyword>Month|Mon|Day|Dy|%s|%s)(?<ordinal>TH|th)?|\"(?<quoted>[^\"]*)\"?|(?:\\\\(?=\"))?(?<character>.)"
              .formatted(KEYWORDS, KEYWORDS.toLowerCase(Locale.ROOT)),
          Pattern.DOTALL);

  private static final Pattern DAY_KEYWORD =
      Pattern.compile("Y+|IY*|MM|MON|MONTH|RM|D+|DAY|DY|ID|IDDD|IW|W+|Q|J|CC");

  boolean hasOnlyDayFields() {
    return items.stream()
        .allMatch(item -> item.isLiteral() || DAY_KEYWORD.matcher(item.keyword()).matches());
  }

  static DateTimeTemplate parseTemplate(String template) {
    List<Item> items = new ArrayList<>();
    for (Matcher item = ITEM.matcher(template); item.find(); ) {
      if (item.group("keyword") != null) {
        items.add(
            new Item(
                item.group("keyword"),
                false,
                item.group("fill") != null
                    || (item.group("translation") != null
                        && item.group("keyword").matches("(?i)MONTH|DAY")),
                Objects.toString(item.group("ordinal"), "")));
      } else {
        String literal =
            Objects.toString(item.group("quoted"), "")
                + Objects.toString(item.group("character"), "");
        literal
            .codePoints()
            .forEach(c -> items.add(new Item(Character.toString(c), true, false, "")));
      }
    }
    return new DateTimeTemplate(List.copyOf(items));
  }

  /** Returns st, nd, rd or th, in the letter case of {@code pattern}. */
  static String getOrdinalSuffix(long number, String pattern) {
    int lastDigits = (int) Math.abs(number % 100);
    String suffix =
        lastDigits / 10 == 1 || lastDigits % 10 > 3
            ? "th"
            : List.of("th", "st", "nd", "rd").get(lastDigits % 10);
    return pattern.equals("TH") ? suffix.toUpperCase(Locale.ROOT) : suffix;
  }
}
