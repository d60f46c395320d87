package io.crossdock.formats;

import com.google.common.base.Splitter;
import io.crossdock.plan.HeaderEvidence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells the header {@code hub,gates} from the data {@code Kiel,pending}, which have the same types.
 * It examines only a row that {@link HeaderDetector} has accepted, so it can only cause a refusal.
 */
final class HeaderWording {
  private static final Set<String> NAME_WORDS =
      Set.copyOf(
          Splitter.on(' ')
              .splitToList(
                  "account active address age amount average avg balance capacity carrier category"
                      + " charge city cm code col column comment cost count country created currency"
                      + " customer date day delay depot description destination distance dock driver"
                      + " due duration email end event fee field flag gate height hour hub id index"
                      + " item key kg kind km label lat latitude length level lon longitude max min"
                      + " minute month name note num number order origin package pallet parcel"
                      + " percent pct price product qty quantity rank rate rating ratio region revenue"
                      + " route salary sale score second seq shipment size sku speed start status"
                      + " stock sum temperature time timestamp title ts type unit updated user val"
                      + " value version volume week weight width year zip"
                      + " anzahl betrag datum gewicht menge nr nummer ort preis stadt wert"
                      + " cantidad fecha montant nom nombre peso poids precio prix ville"));

  /** What people enter instead of a number or date that does not exist. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          "(?i)pending|tb[acd]|todo|open|closed|cancell?ed|delayed|late|lost|error|failed|invalid"
              + "|unavailable|undefined|unset|empty|blank|void|waiting|never|ongoing|skipped|free"
              + "|(?:no|not|on|in|to|out|see|awaiting) .*");

  private static final Pattern LETTER_NAME = Pattern.compile("[a-zA-Z]\\d?");
  private static final Splitter WORD_SPLITTER =
      Splitter.onPattern("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})").omitEmptyStrings();

  /** The character classes by which a name can differ from the values of a text column. */
  private record Style(boolean startsInUpperCase, boolean hasLowerCase, boolean hasDigit) {
    Style(String text) {
      this(
          Character.isUpperCase(text.codePointAt(0)),
          text.codePoints().anyMatch(Character::isLowerCase),
          text.codePoints().anyMatch(Character::isDigit));
    }
  }

  /** A field of the first row, and the sample's values below it. */
  private record Field(String text, List<String> values) {
    boolean isPlaceholder() {
      return !HeaderDetector.canBeName(text) || PLACEHOLDER.matcher(text).matches();
    }

    boolean recursInColumn() {
      return values.contains(text);
    }

    boolean hasStyleOfValues() {
      return values.stream().map(Style::new).anyMatch(new Style(text)::equals);
    }

    /** In a file of keys and values, each row starts with a name. */
    boolean isOnlyNameOfColumn() {
      return hasOnlyNameWords(text) && values.stream().noneMatch(HeaderWording::hasOnlyNameWords);
    }
  }

  private HeaderWording() {}

  static HeaderEvidence findEvidence(FileLayout layout, TextRecord header) {
    List<Field> typedFields = new ArrayList<>();
    List<Field> textFields = new ArrayList<>();
    for (int index = 0; index < layout.columnCount(); index++) {
      Field field =
          new Field(
              Objects.requireNonNullElse(header.findField(index), "").strip(),
              layout.listSampleValues(index));
      if (!field.text().isEmpty() && !field.values().isEmpty()) {
        (HeaderDetector.hasOnlyTypedValues(field.values()) ? typedFields : textFields).add(field);
      }
    }
    List<Field> names = typedFields.stream().filter(field -> !field.isPlaceholder()).toList();
    boolean hasNamedTextColumn = textFields.stream().anyMatch(Field::isOnlyNameOfColumn);
    boolean hasNamedTypedColumn =
        names.stream()
            .flatMap(field -> WORD_SPLITTER.splitToStream(field.text()))
            .anyMatch(HeaderWording::isNameWord);
    if ((hasNamedTypedColumn && (hasNamedTextColumn || names.size() > 1))
        || header.getNames().stream().allMatch(LETTER_NAME.asMatchPredicate())) {
      return HeaderEvidence.NAMES;
    }
    boolean hasPlaceholders = names.size() * 2 < typedFields.size();
    // The names of one header usually start in the same letter case.
    List<Boolean> textCases = listInitialCases(textFields);
    List<Boolean> typedCases = listInitialCases(typedFields);
    boolean hasMixedCase =
        !textCases.isEmpty()
            && !typedCases.isEmpty()
            && Collections.disjoint(textCases, typedCases);
    boolean hasStyleOfValues = textFields.stream().allMatch(Field::hasStyleOfValues);
    boolean hasNameWord = hasNamedTextColumn || hasNamedTypedColumn;
    if (hasPlaceholders && hasMixedCase) {
      return names.isEmpty() ? HeaderEvidence.DATA : HeaderEvidence.NONE;
    } else if (!hasNameWord && textFields.stream().anyMatch(Field::recursInColumn)) {
      return HeaderEvidence.NONE;
    } else if (!hasPlaceholders && !hasMixedCase) {
      return hasNameWord || !hasStyleOfValues || names.size() > 1
          ? HeaderEvidence.NAMES
          : HeaderEvidence.NONE;
    }
    return hasNameWord && !hasStyleOfValues ? HeaderEvidence.NAMES : HeaderEvidence.NONE;
  }

  /** Returns whether each field starts in upper case, except for scripts without letter case. */
  private static List<Boolean> listInitialCases(List<Field> fields) {
    return fields.stream()
        .map(field -> field.text().codePointAt(0))
        .filter(initial -> Character.isUpperCase(initial) || Character.isLowerCase(initial))
        .map(Character::isUpperCase)
        .toList();
  }

  private static boolean hasOnlyNameWords(String text) {
    List<String> words = WORD_SPLITTER.splitToList(text);
    return !words.isEmpty() && words.stream().allMatch(HeaderWording::isNameWord);
  }

  private static boolean isNameWord(String word) {
    String name = word.toLowerCase(Locale.ROOT);
    return NAME_WORDS.contains(name)
        || (name.endsWith("s") && NAME_WORDS.contains(name.substring(0, name.length() - 1)));
  }
}
