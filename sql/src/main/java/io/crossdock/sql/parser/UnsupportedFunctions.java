package io.crossdock.sql.parser;

import io.crossdock.vector.QueryException;
import java.util.Set;

/**
 * PostgreSQL functions that are not implemented. They fail with 0A000, and unknown names with
 * 42883.
 */
final class UnsupportedFunctions {
  private static final Set<String> NAMES =
      Set.of(
          """
          acosd acosh array_dims array_fill array_ndims array_sample
          array_shuffle asind asinh atan2d atand atanh bit_count casefold cosd cotd
          crc32 crc32c currval date_subtract daterange erf erfc get_bit hashtext int4range
          int8range json_agg_strict json_array json_arrayagg json_object
          json_objectagg json_populate_record json_populate_recordset json_scalar
          json_serialize jsonb_agg_strict jsonb_insert jsonb_object
          jsonb_populate_record jsonb_populate_recordset jsonb_set_lax min_scale nextval
          numrange pg_input_is_valid plainto_tsquery random_normal range_agg
          set_bit set_byte set_config setseed setval sind tand timeofday to_ascii to_bin to_oct
          to_tsquery to_tsvector tsrange tstzrange unistr uuidv4 uuidv7 websearch_to_tsquery
          xmlagg xmlelement xpath
          """
              .split("\\s+"));

  private UnsupportedFunctions() {}

  /**
   * Runs before the arguments are parsed, because some of these functions have their own syntax.
   */
  static void validateName(String name) {
    if (NAMES.contains(name)) {
      throw QueryException.createUnsupported("function " + name);
    }
  }
}
