package io.crossdock.plan;

import static java.util.Map.entry;

import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;

/** Maps PostgreSQL's encodings to Java's charsets, whose names and characters differ in part. */
public final class TextEncodings {
  private static final String EUC_JP = "x-eucJP-Open";

  /** By PostgreSQL's form of a name: its letters in lower case, and its digits. */
  private static final Map<String, String> CHARSET_NAMES =
      Map.ofEntries(
          entry("unicode", "UTF-8"),
          entry("sjis", "windows-31j"),
          entry("shiftjis", "windows-31j"),
          entry("mskanji", "windows-31j"),
          entry("eucjp", EUC_JP),
          entry("gbk", "x-mswin-936"),
          entry("win936", "x-mswin-936"),
          entry("windows936", "x-mswin-936"),
          entry("uhc", "x-windows-949"),
          entry("latin7", "ISO-8859-13"),
          entry("win866", "IBM866"),
          entry("koi8r", "KOI8-R"),
          entry("koi8u", "KOI8-U"));

  /** A charset decodes each of {@code decoded} where PostgreSQL has that of {@code expected}. */
  private record Replacements(String decoded, String expected) {}

  /** GB 18030-2022 exchanged the codes of these with those of private-use characters. */
  private static final String GB18030_MOVED =
      "\ufe10\ufe12\ufe11\ufe13\ufe14\ufe15\ufe16\ufe17\ufe18\ufe19\u1e3f\u9fb4\u9fb5\u9fb6\u9fb7\u9fb8\u9fb9\u9fba\u9fbb";

  private static final String GB18030_PRIVATE =
      "\ue78d\ue78e\ue78f\ue790\ue791\ue792\ue793\ue794\ue795\ue796\ue7c7\ue81e\ue826\ue82b\ue82c\ue832\ue843\ue854\ue864";

  private static final Map<String, Replacements> REPLACEMENTS =
      Map.of(
          EUC_JP,
          new Replacements(
              "\u2014\u301c\u2016\u2212\u00a2\u00a3\u00ac\u00a6",
              "\u2015\uff5e\u2225\uff0d\uffe0\uffe1\uffe2\uffe4"),
          "GB18030",
          new Replacements(GB18030_MOVED + GB18030_PRIVATE, GB18030_PRIVATE + GB18030_MOVED));

  private TextEncodings() {}

  /** Also accepts Java's names. Throws IllegalArgumentException for an unknown one. */
  static Charset findCharset(String name) {
    String key = name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
    return Charset.forName(
        key.matches("iso8859\\d+")
            ? key.replace("iso8859", "ISO-8859-")
            : CHARSET_NAMES.getOrDefault(key, name.replaceFirst("(?i)^win(?=\\d)", "windows-")));
  }

  /** Replaces the characters that {@code charset} has decoded with those of PostgreSQL 15. */
  public static void replaceCharacters(Charset charset, char[] text, int offset, int length) {
    Replacements replacements = REPLACEMENTS.get(charset.name());
    for (int i = offset; replacements != null && i < offset + length; i++) {
      int index = replacements.decoded().indexOf(text[i]);
      if (index >= 0) {
        text[i] = replacements.expected().charAt(index);
      }
    }
  }
}
