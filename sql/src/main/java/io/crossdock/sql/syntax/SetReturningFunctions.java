package io.crossdock.sql.syntax;

import java.util.Map;

/** The names of the functions that return several rows. */
public final class SetReturningFunctions {
  /** The function that returns the rows of each set-returning function as an array. */
  public static final Map<String, String> ARRAY_FUNCTIONS =
      Map.ofEntries(
          Map.entry("generate_series", "generate_series_array"),
          Map.entry("regexp_split_to_table", "regexp_split_to_array"),
          Map.entry("string_to_table", "string_to_array"),
          Map.entry("regexp_matches", "regexp_matches_array"),
          Map.entry("json_array_elements", "json_elements_array"),
          Map.entry("jsonb_array_elements", "json_elements_array"),
          Map.entry("json_array_elements_text", "json_elements_text_array"),
          Map.entry("jsonb_array_elements_text", "json_elements_text_array"),
          Map.entry("jsonb_path_query", "jsonb_path_items_array"),
          Map.entry("json_object_keys", "json_keys_array"),
          Map.entry("jsonb_object_keys", "json_keys_array"));

  private SetReturningFunctions() {}

  public static boolean hasFunction(String name) {
    return name.equals("unnest") || ARRAY_FUNCTIONS.containsKey(name);
  }
}
