package io.crossdock.execution.function.array;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.Arrays;
import java.util.List;

/** The functions that construct maps. Their keys are unique and not NULL. */
public final class MapFunctions {
  private MapFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    table
        .define(
            "map, map_from_arrays",
            "A map of an array of keys and one of values. A NULL or repeated key is an error.")
        .add(
            "any, any -> anymap",
            (types, _) ->
                DataType.ofMap(
                    ElementFunctions.getElementType("map", types.get(0)),
                    ElementFunctions.getElementType("map", types.get(1))),
            MapFunctions::createPairingKernel);
    table
        .define(
            "map_from_entries",
            "A map of an array of rows of a key and a value. A NULL or repeated key is an error.")
        .add(
            "any -> anymap",
            MapFunctions::deriveMapType,
            _ -> ElementIndexes.createKernel(MapFunctions::checkKeys));
    table
        .define("map_entries", "The rows of `key` and `value` of a map.")
        .add(
            "anymap -> anyarray",
            (types, _) -> DataType.ofArray(types.getFirst().getElementType()),
            Kernels.copyFirstArgument(),
            Trait.INFALLIBLE);
    table
        .define(
            "merge_map_entries",
            "Internal: a map of entries, of which the last of each key counts.")
        .add(
            "any -> anymap",
            MapFunctions::deriveMapType,
            _ ->
                ElementIndexes.createKernel((indexes, entries) -> {
                  indexes.reverseOrder();
                  indexes.removeDuplicates(getKeys(entries));
                  checkKeys(indexes, entries);
                }));
  }

  private static DataType deriveMapType(List<DataType> types, List<Expression> arguments) {
    DataType entryType = ElementFunctions.getElementType("map_from_entries", types.getFirst());
    if (entryType.kind() != TypeKind.ROW || entryType.fields().size() != 2) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "a map entry must be a row of two fields, not type " + entryType);
    }
    return DataType.ofMap(entryType.fields().get(0).type(), entryType.fields().get(1).type());
  }

  private static Kernel createPairingKernel(CallSite site) {
    Kernel checker = ElementIndexes.createKernel(MapFunctions::checkKeys);
    FlatVector[] entries = {FlatVector.create(site.resultType())};
    return (arguments, rowCount, result) -> {
      if (!Arrays.equals(
          ((ArrayVector) arguments[0]).getLengths(),
          0,
          rowCount,
          ((ArrayVector) arguments[1]).getLengths(),
          0,
          rowCount)) {
        throw new QueryException(
            SqlState.ARRAY_SUBSCRIPT_ERROR,
            "the arrays of keys and values of a map must have equal lengths");
      }
      entries[0].clear();
      ElementFunctions.zipArrays(arguments, rowCount, entries[0]);
      checker.apply(entries, rowCount, result);
    };
  }

  private static void checkKeys(ElementIndexes indexes, FlatVector entries) {
    FlatVector keys = getKeys(entries);
    int entryCount = indexes.getCount();
    for (int i = 0; i < entryCount; i++) {
      if (entries.isNull(indexes.getIndex(i)) || keys.isNull(indexes.getIndex(i))) {
        throw new QueryException(SqlState.NULL_VALUE_NOT_ALLOWED, "a map key must not be NULL");
      }
    }
    indexes.removeDuplicates(keys);
    if (indexes.getCount() < entryCount) {
      throw Kernels.createInvalidArgument("the keys of a map must be unique");
    }
  }

  private static FlatVector getKeys(FlatVector entries) {
    return ((RowVector) entries).getFields().getFirst();
  }
}
