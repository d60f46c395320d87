package io.crossdock.execution.function.json;

import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;
import static io.crossdock.execution.function.kernel.Kernels.mapToInteger;
import static io.crossdock.execution.function.kernel.Trait.ACCEPTS_NULL;

import com.google.common.primitives.Ints;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.JsonValue;
import io.crossdock.vector.text.NumberText;
import io.crossdock.vector.text.TextBuffer;
import io.crossdock.vector.text.Utf8;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * JSON functions. Both JSON types are held as text, and most functions accept either. A jsonb
 * result is in normal form.
 */
public final class JsonFunctions {
  private JsonFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    defineExtraction(table);
    table
        .define("subscript", "`value[key]`: a member, or the element at an index from 0.")
        .addRowFunction(
            "anyjson, text -> anyjson", row -> readSubscript(readJson(row), row.getString(1)))
        .addRowFunction(
            "anyjson, integer -> anyjson",
            row -> readSubscript(readJson(row), Long.toString(row.getLong(1))));
    defineConstruction(table);
    defineAggregates(table);
    table
        .define(
            "json_typeof, jsonb_typeof",
            "`object`, `array`, `string`, `number`, `boolean` or `null`.")
        .addRowFunction("anyjson -> text", row -> readJson(row).getTypeName());
    table
        .define("json_array_length, jsonb_array_length", "Number of elements.")
        .add("anyjson -> integer", mapToInteger(row -> readElements(row).size()));
    table
        .define("json_elements_array", "The rows of `json_array_elements`.")
        .addRowFunction(
            "anyjson -> anyjson[]",
            row -> readElements(row).stream().map(JsonValue::toString).toList());
    table
        .define("json_elements_text_array", "The rows of `json_array_elements_text`.")
        .addRowFunction(
            "anyjson -> text[]",
            row -> readElements(row).stream().map(JsonValue::toSqlText).toList());
    table
        .define("json_keys_array", "The rows of `json_object_keys`.")
        .addRowFunction(
            "anyjson -> text[]",
            row ->
                readMembers(row).stream().map(member -> Utf8.requireNoNul(member.key())).toList());
    table
        .define("json_values_array", "The values of the rows of `json_each`.")
        .addRowFunction(
            "anyjson -> anyjson[]",
            row -> readMembers(row).stream().map(member -> member.value().toString()).toList());
    table
        .define("json_values_text_array", "The values of the rows of `json_each_text`.")
        .addRowFunction(
            "anyjson -> text[]",
            row -> readMembers(row).stream().map(member -> member.value().toSqlText()).toList());
    String comparison = "anyjson, anyjson -> boolean";
    table
        .define("@>", "True if the first value contains the second.")
        .addRowFunction(comparison, row -> containsAtTop(readJson(row), row.getJson(1)));
    table
        .define("<@", "True if the second value contains the first.")
        .addRowFunction(comparison, row -> containsAtTop(row.getJson(1), readJson(row)));
    table
        .define("?, jsonb_exists", "True if the string is a key or an element.")
        .addRowFunction("anyjson, text -> boolean", row -> hasKey(readJson(row), row.getString(1)));
    table
        .define("?|, jsonb_exists_any", "`?` for any of the strings.")
        .addRowFunction(
            "anyjson, text[] -> boolean",
            row -> readKeys(row).anyMatch(key -> hasKey(readJson(row), key)));
    table
        .define("?&, jsonb_exists_all", "`?` for all of the strings.")
        .addRowFunction(
            "anyjson, text[] -> boolean",
            row -> readKeys(row).allMatch(key -> hasKey(readJson(row), key)));
    table
        .define("||", "Merges two objects, or concatenates other values as arrays.")
        .addRowFunction("jsonb, jsonb -> jsonb", row -> concatenate(readJson(row), row.getJson(1)));
    table
        .define("-", "Removes keys, string elements, or the element at an index.")
        .addRowFunction("anyjson, integer -> jsonb", JsonFunctions::removeElement)
        .addRowFunction(
            "anyjson, text -> jsonb", row -> removeKeys(readJson(row), List.of(row.getString(1))))
        .addRowFunction(
            "anyjson, text[] -> jsonb", row -> removeKeys(readJson(row), readKeys(row).toList()));
    table
        .define(
            "jsonb_set",
            "Replaces the value at a path. A missing last step is added unless the fourth argument is false.")
        .addRowFunction("anyjson, text[], anyjson, boolean? -> jsonb", JsonFunctions::editDocument);
    table
        .define("#-", "Removes the value at a path.")
        .addRowFunction("anyjson, text[] -> jsonb", JsonFunctions::editDocument);
    table
        .define(
            "lenient_jsonb_edit",
            "Internal: `#-` or `jsonb_set` that ignores a path into a scalar, or a text key into an array.")
        .addRowFunction(
            "anyjson, text[], anyjson?, boolean? -> jsonb", JsonFunctions::editIfPathApplies);
    table
        .define("jsonb_pretty", "Indented text.")
        .addRowFunction(
            "anyjson -> text",
            row -> indentValue(JsonValue.parseText(readJson(row).normalize()), "\n"));
    defineVariants(
        table,
        "json_strip_nulls",
        "Removes the object members that are null.",
        "anyjson -> json",
        row -> stripNulls(readJson(row)));
  }

  private static @Nullable String readSubscript(JsonValue value, String subscript) {
    Integer index = Ints.tryParse(subscript);
    JsonValue item =
        value.isArray() && index != null ? value.findElement(index) : value.findMember(subscript);
    return item == null ? null : item.normalize();
  }

  private static void defineExtraction(FunctionTable table) {
    for (boolean asText : new boolean[] {false, true}) {
      String result = asText ? " -> text" : " -> anyjson";
      String suffix = asText ? ", as text." : ".";
      table
          .define(
              asText ? "->>" : "->",
              "The member of a key, or the element at an index from 0" + suffix)
          .addRowFunction(
              "anyjson, text" + result,
              row -> convertResult(readJson(row).findMember(row.getString(1)), asText))
          .addRowFunction(
              "anyjson, bigint" + result, row -> convertResult(extractElement(row), asText));
      table
          .define(asText ? "#>>" : "#>", "The value at a path" + suffix)
          .addRowFunction(
              "anyjson, text[]" + result,
              row ->
                  row.getElements(1).stream().anyMatch(ScalarValue::isNull)
                      ? null
                      : convertResult(followPath(readJson(row), readKeys(row).toList()), asText));
      String name = asText ? "json_extract_path_text" : "json_extract_path";
      table
          .define(name, "The value at a path" + suffix)
          .addRowFunction(
              "anyjson, text..." + result, row -> extractPath(readJson(row), row, asText));
      table
          .define(name.replace("json", "jsonb"), "Like `" + name + "`, in normal form.")
          .addRowFunction(
              "jsonb, text..." + result,
              row -> extractPath(JsonValue.parseText(readJson(row).normalize()), row, asText));
    }
  }

  /** For jsonb, a scalar is an array of one element. */
  private static @Nullable JsonValue extractElement(Arguments row) {
    JsonValue value = readJson(row);
    long index = row.getLong(1);
    boolean isJsonbScalar =
        row.getVector(0).getType().kind() == TypeKind.JSONB
            && !value.isArray()
            && !value.isObject();
    return isJsonbScalar && (index == 0 || index == -1) ? value : value.findElement(index);
  }

  /** Follows the path in the arguments after the first. */
  private static @Nullable String extractPath(JsonValue value, Arguments row, boolean asText) {
    List<String> path = IntStream.range(1, row.getCount()).mapToObj(row::getString).toList();
    return convertResult(followPath(value, path), asText);
  }

  private static void defineConstruction(FunctionTable table) {
    table
        .define("jsonb", "The normal form of jsonb: sorted unique keys and fixed spacing.")
        .addRowFunction("anyjson -> jsonb", row -> readJson(row).normalize());
    defineVariants(
        table, "to_json", "Converts any value.", "any -> json", row -> encodeArgument(row, 0));
    table
        .define("row_to_json, array_to_json", "Like `to_json`.")
        .addRowFunction("any -> json", row -> encodeArgument(row, 0));
    defineVariants(
        table,
        "json_build_array",
        "An array of the arguments.",
        "any?... -> json",
        row ->
            JsonValue.formatArray(
                IntStream.range(0, row.getCount()).mapToObj(i -> encodeArgument(row, i)).toList()),
        ACCEPTS_NULL);
    defineVariants(
        table,
        "json_build_object",
        "An object of alternating keys and values.",
        "any?... -> json",
        JsonFunctions::buildObject,
        ACCEPTS_NULL);
  }

  /** The parser applies these to the {@code array_agg} of an aggregate call's arguments. */
  private static void defineAggregates(FunctionTable table) {
    defineVariants(
        table,
        "json_agg",
        "The aggregate `json_agg(value)`: an array of the values.",
        "anyarray -> json",
        row -> {
          FlatVector values = row.getElementVector(0);
          return IntStream.range(row.getStart(0), row.getEnd(0))
              .mapToObj(i ->
                  (i > row.getStart(0) && values.getType().isNested() && !values.isNull(i)
                          ? "\n "
                          : "")
                      + JsonEncoder.encodeValue(values, i, row.getZone()))
              .collect(Collectors.joining(", ", "[", "]"));
        });
    defineVariants(
        table,
        "json_object_agg",
        "The aggregate `json_object_agg(key, value)`: an object of the pairs.",
        "anyarray -> json",
        row -> {
          if (!(row.getElementVector(0) instanceof RowVector pairs)
              || pairs.getFields().size() != 2) {
            throw new QueryException(
                SqlState.UNDEFINED_FUNCTION, "json_object_agg takes a key and a value");
          }
          return IntStream.range(row.getStart(0), row.getEnd(0))
              .mapToObj(i ->
                  JsonEncoder.encodeKey(pairs.getFields().get(0), i, row.getZone())
                      + " : "
                      + JsonEncoder.encodeValue(pairs.getFields().get(1), i, row.getZone()))
              .collect(Collectors.joining(", ", "{ ", " }"));
        });
  }

  /** Defines a json function and its jsonb counterpart. */
  private static void defineVariants(
      FunctionTable table,
      String name,
      String description,
      String signature,
      Function<Arguments, String> function,
      Trait... traits) {
    table.define(name, description).addRowFunction(signature, function::apply, traits);
    table
        .define(name.replace("json", "jsonb"), "Like `" + name + "`, in normal form.")
        .addRowFunction(
            signature.replace("-> json", "-> jsonb"),
            row -> JsonEncoder.normalizeText(function.apply(row)),
            traits);
  }

  private static JsonValue readJson(Arguments row) {
    return row.getJson(0);
  }

  private static List<JsonValue> readElements(Arguments row) {
    JsonValue value = readJson(row);
    if (!value.isArray()) {
      throw createInvalidArgument(
          "expected a JSON array, but the value is of type " + value.getTypeName());
    }
    return value.getElements();
  }

  private static List<JsonValue.Member> readMembers(Arguments row) {
    JsonValue value = readJson(row);
    if (!value.isObject()) {
      throw createInvalidArgument(
          "expected a JSON object, but the value is of type " + value.getTypeName());
    }
    return value.getMembers();
  }

  private static Stream<String> readKeys(Arguments row) {
    return row.getElements(1).stream().filter(key -> !key.isNull()).map(Object::toString);
  }

  private static String encodeArgument(Arguments row, int index) {
    return JsonEncoder.encodeValue(row.getVector(index), row.getRow(), row.getZone());
  }

  private static @Nullable String convertResult(@Nullable JsonValue value, boolean asText) {
    return value == null ? null : asText ? value.toSqlText() : value.toString();
  }

  private static boolean isIndex(String step) {
    return step.matches("[+-]?\\d+") && Ints.tryParse(step.replace("+", "")) != null;
  }

  private static @Nullable JsonValue followPath(JsonValue root, List<String> path) {
    JsonValue value = root;
    for (int i = 0; i < path.size() && value != null; i++) {
      value =
          value.isArray() && isIndex(path.get(i))
              ? value.findElement(Long.parseLong(path.get(i)))
              : value.findMember(path.get(i));
    }
    return value;
  }

  private static String buildObject(Arguments row) {
    if (row.getCount() % 2 != 0) {
      throw createInvalidArgument("argument list must have an even number of elements");
    }
    return IntStream.range(0, row.getCount() / 2)
        .mapToObj(i ->
            JsonEncoder.encodeKey(row.getVector(2 * i), row.getRow(), row.getZone())
                + " : "
                + encodeArgument(row, 2 * i + 1))
        .collect(Collectors.joining(", ", "{", "}"));
  }

  private static boolean isString(JsonValue value, String text) {
    return value.getTypeName().equals("string") && text.equals(value.toUnquotedString());
  }

  private static boolean hasKey(JsonValue value, String key) {
    return isString(value, key)
        || value.findMember(key) != null
        || value.getElements().stream().anyMatch(element -> isString(element, key));
  }

  /** Only at the top level, an array also contains each of its scalars. */
  private static boolean containsAtTop(JsonValue outer, JsonValue inner) {
    boolean isScalar = !inner.isArray() && !inner.isObject();
    return containsValue(outer, inner)
        || (isScalar
            && outer.getElements().stream().anyMatch(element -> containsValue(element, inner)));
  }

  private static boolean containsValue(JsonValue outer, JsonValue inner) {
    CancellationCheck.throwIfCancelled();
    if (!outer.getTypeName().equals(inner.getTypeName())) {
      return false;
    }
    return switch (inner.getTypeName()) {
      case "object" -> {
        Map<String, JsonValue> outerMembers = outer.getUniqueMembers();
        yield inner.getUniqueMembers().entrySet().stream()
            .allMatch(member -> {
              JsonValue counterpart = outerMembers.get(member.getKey());
              return counterpart != null && containsValue(counterpart, member.getValue());
            });
      }
      case "array" -> {
        List<JsonValue> containers = new ArrayList<>();
        Set<Object> scalarKeys = new HashSet<>();
        for (JsonValue element : outer.getElements()) {
          if (element.isArray() || element.isObject()) {
            containers.add(element);
          } else {
            scalarKeys.add(createScalarKey(element));
          }
        }
        yield inner.getElements().stream()
            .allMatch(element ->
                (element.isArray() || element.isObject())
                    ? containers.stream().anyMatch(container -> containsValue(container, element))
                    : scalarKeys.contains(createScalarKey(element)));
      }
      default -> createScalarKey(outer).equals(createScalarKey(inner));
    };
  }

  /** Equal scalars, such as 1 and 1.0, have equal keys. */
  private static Object createScalarKey(JsonValue scalar) {
    return scalar.getTypeName().equals("number")
        ? NumberText.parseNumeric(scalar.toString()).stripTrailingZeros()
        : scalar.normalize();
  }

  private static String concatenate(JsonValue left, JsonValue right) {
    if (left.isObject() && right.isObject()) {
      Map<String, String> members = left.normalizeMembers();
      members.putAll(right.normalizeMembers());
      return JsonValue.formatObject(members);
    }
    return JsonValue.formatArray(
        Stream.of(left, right)
            .flatMap(value ->
                value.isArray() ? value.normalizeElements().stream() : Stream.of(value.normalize()))
            .toList());
  }

  private static String removeElement(Arguments row) {
    JsonValue array = readJson(row);
    if (!array.isArray()) {
      throw createInvalidArgument(
          "cannot delete from a JSON %s by index".formatted(array.getTypeName()));
    }
    return replacePath(
        array, List.of(ScalarValue.ofText(Long.toString(row.getLong(1)))), null, false);
  }

  private static String removeKeys(JsonValue value, List<String> keys) {
    if (value.isArray()) {
      return JsonValue.formatArray(
          value.getElements().stream()
              .filter(element -> keys.stream().noneMatch(key -> isString(element, key)))
              .map(JsonValue::normalize)
              .toList());
    }
    if (!value.isObject()) {
      throw createInvalidArgument("cannot delete from scalar");
    }
    Map<String, String> members = value.normalizeMembers();
    keys.forEach(members::remove);
    return JsonValue.formatObject(members);
  }

  /** Applies {@link #replacePath} to the document and the path in the first two arguments. */
  private static String editIfPathApplies(Arguments row) {
    JsonValue document = readJson(row);
    List<String> path = readKeys(row).toList();
    JsonValue parent =
        path.isEmpty() ? null : followPath(document, path.subList(0, path.size() - 1));
    boolean isApplicable =
        parent != null
            && (parent.isObject()
                || (parent.isArray() && (isIndex(path.getLast()) || addsMissingStep(row))));
    return isApplicable ? editDocument(row) : document.normalize();
  }

  private static boolean addsMissingStep(Arguments row) {
    return row.getCount() == 3 || (row.getCount() == 4 && row.getBoolean(3));
  }

  private static String editDocument(Arguments row) {
    String replacement = row.getCount() == 2 ? null : row.getJson(2).normalize();
    boolean addsMissing = addsMissingStep(row);
    JsonValue document = readJson(row);
    if (!document.isArray() && !document.isObject()) {
      throw createInvalidArgument(
          "cannot %s path in scalar".formatted(replacement == null ? "delete" : "set"));
    }
    return !addsMissing
            && (document.isArray() ? document.getElements() : document.getMembers()).isEmpty()
        ? document.normalize()
        : replacePath(document, row.getElements(1), replacement, addsMissing);
  }

  /** Replaces the value at {@code path}, or removes it if {@code replacement} is null. */
  private static String replacePath(
      JsonValue value, List<ScalarValue> path, @Nullable String replacement, boolean addsMissing) {
    if (path.isEmpty()) {
      return value.normalize();
    } else if (path.getFirst().isNull()) {
      throw new QueryException(SqlState.NULL_VALUE_NOT_ALLOWED, "path element is null");
    }
    String step = path.getFirst().toString();
    if (value.isArray() && !isIndex(step)) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "path element \"%s\" is not an integer".formatted(step));
    }
    JsonValue child = followPath(value, List.of(step));
    if ((child == null && (path.size() != 1 || !addsMissing))
        || (!value.isArray() && !value.isObject())) {
      return value.normalize();
    }
    String newChild =
        child == null || path.size() == 1
            ? replacement
            : replacePath(child, path.subList(1, path.size()), replacement, addsMissing);
    if (value.isObject()) {
      Map<String, String> members = value.normalizeMembers();
      members.compute(step, (_, _) -> newChild);
      return JsonValue.formatObject(members);
    }
    List<String> elements = new ArrayList<>(value.normalizeElements());
    int index = Integer.parseInt(step);
    index = Math.clamp(index < 0 ? index + elements.size() : index, 0, elements.size());
    if (child != null) {
      elements.remove(index);
    }
    if (newChild != null) {
      elements.add(index, newChild);
    }
    return JsonValue.formatArray(elements);
  }

  private static String stripNulls(JsonValue value) {
    if (value.isObject()) {
      return value.getMembers().stream()
          .filter(member -> !member.value().getTypeName().equals("null"))
          .map(member -> JsonValue.quoteString(member.key()) + ":" + stripNulls(member.value()))
          .collect(Collectors.joining(",", "{", "}"));
    }
    return value.isArray()
        ? value.getElements().stream()
            .map(JsonFunctions::stripNulls)
            .collect(Collectors.joining(",", "[", "]"))
        : value.toString();
  }

  private static String indentValue(JsonValue value, String lineBreak) {
    TextBuffer output = new TextBuffer();
    appendIndented(value, lineBreak, output);
    return output.toString();
  }

  private static void appendIndented(JsonValue value, String lineBreak, TextBuffer output) {
    if (!value.isObject() && !value.isArray()) {
      output.appendString(value.toString());
      return;
    }
    String inner = lineBreak + "    ";
    String separator = "";
    output.appendString(value.isArray() ? "[" : "{");
    for (JsonValue element : value.getElements()) {
      output.appendString(separator + inner);
      appendIndented(element, inner, output);
      separator = ",";
    }
    for (JsonValue.Member member : value.getMembers()) {
      output.appendString(separator + inner + JsonValue.quoteString(member.key()) + ": ");
      appendIndented(member.value(), inner, output);
      separator = ",";
    }
    output.appendString(lineBreak + (value.isArray() ? "]" : "}"));
  }
}
