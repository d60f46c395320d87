package io.crossdock.frontend.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.postgresql.util.ByteConverter;

class ValueFormatsTest {
  @Test
  void convertsNumericsLikePgjdbc() throws IOException {
    Random random = new Random(1);
    for (int index = 0; index < 2_000; index++) {
      BigInteger digits =
          new BigInteger(random.nextInt(100), random)
              .multiply(BigInteger.TEN.pow(random.nextInt(8)));
      BigDecimal number =
          new BigDecimal(random.nextBoolean() ? digits : digits.negate(), random.nextInt(20));
      assertThat(BinaryNumeric.readNumber(ByteBuffer.wrap(ByteConverter.numeric(number))))
          .isEqualTo(number);

      ByteArrayOutputStream output = new ByteArrayOutputStream();
      MessageWriter writer = new MessageWriter(output);
      BinaryNumeric.writeNumber(number, writer.beginMessage('D'));
      writer.endMessage();
      writer.flush();
      assertThat(ByteConverter.numeric(output.toByteArray(), 5, output.size() - 5))
          .isEqualTo(number);
    }
  }

  @Test
  void givesANumericParameterTheTypeOfItsValue() {
    DataType declaredType = DataType.ofNumeric(5, 2);
    assertThat(decodeText(declaredType, "0.00125").type()).isEqualTo(DataType.ofNumeric(5, 5));
    assertThat(decodeText(declaredType, "12e5"))
        .isEqualTo(new Literal(DataType.ofNumeric(7, 0), new ScalarValue.LongValue(1_200_000)));
    assertThat(decodeText(DataType.ofArray(declaredType), "{1000,NULL,0.125}").type())
        .isEqualTo(DataType.ofArray(DataType.NUMERIC));
    assertSqlState(
        () -> decodeText(declaredType, "1e999999999"), SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    assertSqlState(() -> decodeText(declaredType, "ten"), SqlState.INVALID_TEXT_REPRESENTATION);
  }

  @Test
  void readsBinaryOidAsUnsignedInteger() {
    assertThat(ParameterDecoder.decodeBinaryOid(new byte[] {-1, -1, -1, -1}))
        .isEqualTo(Literal.ofLong(DataType.BIGINT, 4_294_967_295L));
    assertSqlState(
        () -> ParameterDecoder.decodeBinaryOid(new byte[8]),
        SqlState.INVALID_BINARY_REPRESENTATION);
  }

  @Test
  void readsBinaryOidArray() {
    String header = "00000001000000010000001a0000000200000001";
    assertThat(
            ParameterDecoder.decodeBinaryOidArray(
                HexFormat.of().parseHex(header + "00000004fffffffeffffffff")))
        .isEqualTo(decodeText(DataType.ofArray(DataType.BIGINT), "{4294967294,NULL}"));
    assertSqlState(
        () -> ParameterDecoder.decodeBinaryOidArray(HexFormat.of().parseHex(header)),
        SqlState.INVALID_BINARY_REPRESENTATION);
  }

  @Test
  void refusesBinaryDatesOutOfRange() {
    assertSqlState(() -> decodeBinary(DataType.DATE, "90000000"), SqlState.DATETIME_FIELD_OVERFLOW);
    assertSqlState(
        () -> decodeBinary(DataType.TIMESTAMP, "9000000000000000"),
        SqlState.DATETIME_FIELD_OVERFLOW);
  }

  @Test
  void refusesMalformedBinaryParameters() {
    assertSqlState(
        () -> decodeBinary(DataType.INTEGER, "000001"), SqlState.INVALID_BINARY_REPRESENTATION);
    assertSqlState(
        () -> decodeBinary(DataType.INTEGER, "0000000001"), SqlState.INVALID_BINARY_REPRESENTATION);
    assertSqlState(() -> decodeBinary(DataType.TEXT, "c328"), SqlState.CHARACTER_NOT_IN_REPERTOIRE);
    assertSqlState(() -> decodeBinary(DataType.TEXT, "6100"), SqlState.CHARACTER_NOT_IN_REPERTOIRE);
    assertSqlState(() -> decodeBinary(DataType.DATE, "7fffffff"), SqlState.DATETIME_FIELD_OVERFLOW);
    assertSqlState(
        () -> decodeBinary(DataType.TIMESTAMP, "8000000000000000"),
        SqlState.DATETIME_FIELD_OVERFLOW);
    String arrayWithoutElements = "00000001" + "00000000" + "00000017" + "7fffffff" + "00000001";
    assertSqlState(
        () -> decodeBinary(DataType.ofArray(DataType.INTEGER), arrayWithoutElements),
        SqlState.INVALID_BINARY_REPRESENTATION);
  }

  private static Literal decodeText(DataType type, String text) {
    return ParameterDecoder.decodeParameter(type, text.getBytes(UTF_8), false, ZoneOffset.UTC);
  }

  private static Literal decodeBinary(DataType type, String hex) {
    return ParameterDecoder.decodeParameter(
        type, HexFormat.of().parseHex(hex), true, ZoneOffset.UTC);
  }

  private static void assertSqlState(ThrowingCallable action, SqlState expectedState) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            QueryException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(expectedState));
  }

  /** Only a Parquet file can supply such a value. */
  @Test
  void sendsTextWithNulOnlyInBinaryFormat() throws IOException {
    ScalarValue text = ScalarValue.ofText("a longer\0text");
    assertSqlState(
        () -> encodeValue(new Literal(DataType.TEXT, text), FormatCodes.ALL_TEXT),
        SqlState.CHARACTER_NOT_IN_REPERTOIRE);
    assertSqlState(
        () ->
            encodeValue(
                new Literal(
                    DataType.ofArray(DataType.TEXT), new ScalarValue.ListValue(List.of(text))),
                FormatCodes.ALL_TEXT),
        SqlState.CHARACTER_NOT_IN_REPERTOIRE);
    assertThat(encodeValue(new Literal(DataType.TEXT, text), FormatCodes.ALL_BINARY))
        .endsWith("a longer\0text");
  }

  private static String encodeValue(Literal value, FormatCodes formats) throws IOException {
    FlatVector column = FlatVector.create(value.type());
    value.value().appendTo(column);
    RowBatch batch = new RowBatch(List.of(column), 1);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    MessageWriter writer = new MessageWriter(output);
    RowEncoder encoder = new RowEncoder(writer, false, 'D', formats, ZoneOffset.UTC);
    encoder.prepareRows(batch, 0, 1);
    encoder.encodeRow(batch, 0);
    writer.flush();
    return output.toString(StandardCharsets.UTF_8);
  }
}
