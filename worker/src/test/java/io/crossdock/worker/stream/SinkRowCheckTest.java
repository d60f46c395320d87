package io.crossdock.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class SinkRowCheckTest {
  private static final DataType ARRAY_TYPE = DataType.ofArray(DataType.BYTEA);

  private static RowBatch checkArray(String element) {
    TableColumn code =
        TableColumn.of("element", DataType.BYTEA).withModifier(TypeModifier.ofFixedLength(2));
    ArrayVector arrays = (ArrayVector) FlatVector.create(ARRAY_TYPE);
    arrays.appendView(0, 2);
    arrays.getElements().appendNull();
    ((BytesVector) arrays.getElements()).appendString(element);
    RowBatch batch = new RowBatch(List.of(arrays), 1);
    return new SinkRowCheck(
            WriteTarget.of(
                "unused", List.of(new TableColumn(1, "codes", ARRAY_TYPE, true, List.of(code)))))
        .transformBatch(batch);
  }

  @Test
  void refusesAValueWithoutTheFixedLength() {
    assertThat(checkArray("ab").rowCount()).isOne();
    assertThatThrownBy(() -> checkArray("abc")).hasMessageContaining("fixed[2]");
  }
}
