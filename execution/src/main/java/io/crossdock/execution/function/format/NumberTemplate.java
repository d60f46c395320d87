package io.crossdock.execution.function.format;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.NumberText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A parsed template of {@code to_char} for numbers, and of {@code to_number}. */
final class NumberTemplate {
  private static final int MAX_LENGTH = 1_000;
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?i)FM|MI|PL|SG|SP|PR|TH|RN|EEEE|\"(?:\\\\.|[^\"])*+\"?|\\\\\"|.", Pattern.DOTALL);
  private static final Set<String> KEYWORDS =
      Set.of("9", "0", ".", ",", "S", "L", "MI", "PL", "SG", "PR", "TH");

  private static final Set<String> SIGN_KEYWORDS = Set.of("S", "MI", "PL", "SG", "PR");

  // Keywords in upper case, except th; literal text starts with a double quote.
  private final List<String> tokens = new ArrayList<>();
  private boolean isFillMode;
  private int integerDigits;
  private int fractionDigits;
  private int firstZero = Integer.MAX_VALUE;
  private int lastZero = -1;

  NumberTemplate(String template) {
    if (template.length() > MAX_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a number template is limited to " + MAX_LENGTH + " characters");
    }
    for (Matcher matcher = TOKEN.matcher(template); matcher.find(); ) {
      String keyword = matcher.group().toUpperCase(Locale.ROOT);
      keyword = keyword.equals("D") ? "." : keyword.equals("G") ? "," : keyword;
      switch (keyword) {
        case "FM" -> isFillMode = true;
        // PostgreSQL recognizes these patterns and prints nothing for them.
        case "B", "C", "SP" -> {}
        case "RN", "EEEE", "V" ->
            throw QueryException.createUnsupported("the number pattern " + keyword);
        case "9", "0" -> addDigit(keyword);
        case "TH" -> tokens.add(matcher.group().equals("th") ? "th" : "TH");
        default ->
            tokens.add(KEYWORDS.contains(keyword) ? keyword : '"' + unquoteText(matcher.group()));
      }
    }
    validateTokens();
    // A trailing sign directly follows the digits, before any literal text.
    for (String sign : List.of("S", "PR")) {
      if (tokens.indexOf(sign) > findLastDigitToken()) {
        tokens.remove(sign);
        tokens.add(findLastDigitToken() + 1, sign);
      }
    }
  }

  /** Copies {@code template} with only its first {@code fractionDigits}. */
  private NumberTemplate(NumberTemplate template, int fractionDigits) {
    isFillMode = template.isFillMode;
    int digitCount = template.integerDigits + fractionDigits;
    for (String token : template.tokens) {
      if (token.equals("9") || token.equals("0")) {
        if (digitCount-- > 0) {
          addDigit(token);
        }
      } else if (fractionDigits > 0 || !token.equals(".")) {
        tokens.add(token);
      }
    }
  }

  /** Omits the fraction digits beyond the {@code significantDigits} of the value's type. */
  String formatFloatingPoint(double value, int significantDigits) {
    if (!Double.isFinite(value)) {
      String word = Double.toString(Math.abs(value));
      return (word.length() > integerDigits ? this : new NumberTemplate(this, 0))
          .formatDigits(word, BigDecimal.valueOf(value < 0 ? -1 : 0));
    }
    BigDecimal number = new BigDecimal(value);
    int maxFractionDigits =
        Math.max(0, significantDigits - number.setScale(0, RoundingMode.HALF_EVEN).precision());
    return (fractionDigits > maxFractionDigits ? new NumberTemplate(this, maxFractionDigits) : this)
        .formatNumber(number, RoundingMode.HALF_EVEN);
  }

  /** Formats {@code value}, or prints number signs if it has too many digits. */
  String formatNumber(BigDecimal value, RoundingMode rounding) {
    BigDecimal rounded = value.setScale(fractionDigits, rounding);
    return formatDigits(
        rounded.signum() == 0 ? "" : rounded.unscaledValue().abs().toString(), rounded);
  }

  private String formatDigits(String significant, BigDecimal rounded) {
    int digitCount = integerDigits + fractionDigits;
    String digits =
        significant.length() > digitCount || integerDigits == 0
            ? "#".repeat(digitCount)
            : "0".repeat(digitCount - significant.length()) + significant;
    // Digits are printed from firstShown to before shownEnd.
    int firstShown =
        Math.min(
            Math.min(firstZero, integerDigits),
            digits.startsWith("#") ? 0 : digitCount - significant.length());
    int shownEnd = digitCount;
    while (isFillMode
        && shownEnd > Math.max(integerDigits, lastZero + 1)
        && digits.charAt(shownEnd - 1) == '0') {
      shownEnd--;
    }
    if (firstShown == integerDigits && shownEnd == integerDigits && integerDigits > 0) {
      firstShown--;
    }
    return layOutDigits(digits, firstShown, shownEnd, rounded);
  }

  /** Reads the digits, the decimal point and a sign, up to the template's fraction digits. */
  BigDecimal parseNumber(String text) {
    StringBuilder number = new StringBuilder();
    int position = 0;
    for (String token : tokens) {
      boolean isDigit = token.equals("9") || token.equals("0") || token.equals(".");
      while (isDigit
          && number.isEmpty()
          && position + 1 < text.length()
          && " +-<".indexOf(text.charAt(position)) >= 0) {
        position++;
      }
      if (position < text.length()
          && (isDigit || "0123456789.".indexOf(text.charAt(position)) < 0)) {
        char character = text.charAt(position++);
        if ((character >= '0' && character <= '9')
            || (character == '.' && tokens.contains(".") && number.indexOf(".") < 0)) {
          number.append(character);
        }
      }
    }
    BigDecimal magnitude = NumberText.parseNumeric(number.toString());
    if (magnitude.signum() != 0 && magnitude.precision() - magnitude.scale() > integerDigits) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric field overflow: the number template has %d integer digits"
              .formatted(integerDigits));
    }
    magnitude = magnitude.setScale(Math.min(magnitude.scale(), fractionDigits), RoundingMode.DOWN);
    return text.strip().matches("[^\\d]*[-<].*|.*-") ? magnitude.negate() : magnitude;
  }

  private void validateTokens() {
    if (tokens.indexOf(".") != tokens.lastIndexOf(".")) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "the number template has multiple decimal points");
    } else if (tokens.contains("S")
        && tokens.stream().filter(SIGN_KEYWORDS::contains).count() > 1) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "the number template has both S and another sign pattern");
    }
  }

  private int findLastDigitToken() {
    return Math.max(tokens.lastIndexOf("9"), tokens.lastIndexOf("0"));
  }

  /** Removes the quotes and escapes of literal text. */
  private static String unquoteText(String token) {
    return token.replaceAll("(?s)\\\\(.)|\"", "$1");
  }

  private void addDigit(String token) {
    if (token.equals("0")) {
      firstZero = Math.min(firstZero, integerDigits + fractionDigits);
      lastZero = integerDigits + fractionDigits;
    }
    if (tokens.contains(".")) {
      fractionDigits++;
    } else {
      integerDigits++;
    }
    tokens.add(token);
  }

  private String layOutDigits(String digits, int firstShown, int shownEnd, BigDecimal value) {
    boolean isNegative = value.signum() < 0;
    String blank = isFillMode ? "" : " ";
    String sign = isNegative ? "-" : "+";
    boolean hasTrailingSign = tokens.indexOf("S") > findLastDigitToken();
    // This sign floats: it directly precedes the first printed digit.
    String leadingSign =
        hasTrailingSign || tokens.contains("MI") || tokens.contains("SG")
            ? ""
            : tokens.contains("S") ? sign : !isNegative ? blank : tokens.contains("PR") ? "<" : "-";
    StringBuilder output = new StringBuilder();
    int index = 0;
    for (String token : tokens) {
      boolean isDigit = token.equals("9") || token.equals("0");
      if ((isDigit && index >= firstShown) || token.equals(".")) {
        output.append(leadingSign);
        leadingSign = "";
      }
      output.append(
          switch (token) {
            case "9", "0" ->
                index < firstShown || index >= shownEnd
                    ? blank
                    : digits.substring(index, index + 1);
            case "." -> fractionDigits > 0 ? "." : "";
            case "," -> index > firstShown ? "," : blank;
            case "S" -> hasTrailingSign ? sign : "";
            case "SG" -> sign;
            case "MI" -> isNegative ? "-" : blank;
            case "PL" -> isNegative ? blank : "+";
            case "PR" -> isNegative ? ">" : blank;
            case "L" -> " ";
            case "TH", "th" ->
                isNegative || tokens.contains(".") || digits.startsWith("#")
                    ? ""
                    : DateTimeTemplate.getOrdinalSuffix(
                        value.remainder(BigDecimal.valueOf(100)).longValue(), token);
            default -> token.substring(1);
          });
      index += isDigit ? 1 : 0;
    }
    return output.toString();
  }
}
