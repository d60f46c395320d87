package io.crossdock.master.system;

import com.google.common.base.Ascii;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.TypeKind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's identifiers of the types that clients can send or receive. */
public enum PostgresType {
  BOOL(16, 1000, 1, DataType.BOOLEAN),
  BYTEA(17, 1001, -1, DataType.BYTEA),
  INT8(20, 1016, 8, DataType.BIGINT),
  INT2(21, 1005, 2, DataType.SMALLINT),
  INT4(23, 1007, 4, DataType.INTEGER),
  TEXT(25, 1009, -1, DataType.TEXT),
  JSON(114, 199, -1, DataType.JSON),
  JSONB(3802, 3807, -1, DataType.JSONB),
  FLOAT4(700, 1021, 4, DataType.REAL),
  FLOAT8(701, 1022, 8, DataType.DOUBLE),
  DATE(1082, 1182, 4, DataType.DATE),
  TIME(1083, 1183, 8, DataType.TIME),
  TIMESTAMP(1114, 1115, 8, DataType.TIMESTAMP),
  TIMESTAMPTZ(1184, 1185, 8, DataType.TIMESTAMPTZ),
  INTERVAL(1186, 1187, 16, DataType.INTERVAL),
  /** This precision and scale stand in until Bind supplies a value. */
  NUMERIC(1700, 1231, -1, DataType.ofNumeric(DataType.MAX_PRECISION, 9)),
  UUID(2950, 2951, 16, DataType.UUID),
  RECORD(2249, 2287, -1, DataType.ofRow(List.of())),
  // The remaining types occur only as parameters.
  NAME(19, 1003, 64, DataType.TEXT),
  OID(26, 1028, 4, DataType.BIGINT),
  BPCHAR(1042, 1014, -1, DataType.BPCHAR),
  VARCHAR(1043, 1015, -1, DataType.VARCHAR);

  private static final int UNSPECIFIED_OID = 0;
  private static final int UNKNOWN_OID = 705;
  private static final int TYPE_MODIFIER_OFFSET = 4;

  private final int oid;
  private final int arrayOid;
  private final int length;

  @SuppressWarnings("ImmutableEnumChecker") // A DataType is immutable.
  private final DataType dataType;

  PostgresType(int oid, int arrayOid, int length, DataType dataType) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.length = length;
    this.dataType = dataType;
  }

  /** A row of the catalog of types. */
  record TypeRow(
      long typeOid,
      String typeName,
      String typeSqlName,
      int typeLength,
      long elementOid,
      long arrayOid) {}

  static Stream<TypeRow> listTypes() {
    return Stream.of(values())
        .flatMap(type -> {
          String name = Ascii.toLowerCase(type.name());
          String sqlName =
              switch (type) {
                case BPCHAR -> "character";
                case VARCHAR -> "character varying";
                default ->
                    findType(type.dataType) == type ? TypeName.formatType(type.dataType) : name;
              };
          return Stream.of(
              new TypeRow(type.oid, name, sqlName, type.length, 0, type.arrayOid),
              new TypeRow(type.arrayOid, "_" + name, sqlName + "[]", -1, type.oid, 0));
        });
  }

  /** Returns null for a type without a PostgreSQL counterpart, which clients receive as text. */
  private static @Nullable PostgresType findType(DataType type) {
    return Arrays.stream(values())
        .filter(candidate -> candidate.dataType.kind() == type.kind())
        .findFirst()
        .orElse(null);
  }

  public static int getOid(DataType type) {
    boolean isArray = type.kind() == TypeKind.ARRAY;
    PostgresType postgresType = findType(isArray ? type.getElementType() : type);
    return postgresType == null ? TEXT.oid : isArray ? postgresType.arrayOid : postgresType.oid;
  }

  /** Unlike {@link #getOid}, this keeps the character types apart. */
  public static int getParameterOid(DataType type) {
    boolean isArray = type.kind() == TypeKind.ARRAY;
    DataType scalarType = isArray ? type.getElementType() : type;
    if (scalarType.isBlankPadded()) {
      return isArray ? BPCHAR.arrayOid : BPCHAR.oid;
    } else if (scalarType.textVariant() == DataType.TextVariant.VARCHAR) {
      return isArray ? VARCHAR.arrayOid : VARCHAR.oid;
    }
    return getOid(type);
  }

  /** Returns whether clients receive {@code type} as the type text, in either format. */
  public static boolean isSentAsText(DataType type) {
    return getOid(type) == TEXT.oid;
  }

  public static int getLength(DataType type) {
    PostgresType postgresType = findType(type);
    return postgresType == null ? -1 : postgresType.length;
  }

  public static int getModifier(DataType type) {
    return type.precision() > 0
        ? ((type.precision() << 16) | type.scale()) + TYPE_MODIFIER_OFFSET
        : -1;
  }

  /** Returns the type of a declared parameter, or null if the server is to infer it. */
  public static @Nullable DataType findParameterType(int oid) {
    if (oid == UNSPECIFIED_OID || oid == UNKNOWN_OID) {
      return null;
    }
    for (PostgresType type : values()) {
      if (type != RECORD && (oid == type.oid || oid == type.arrayOid)) {
        return oid == type.oid ? type.dataType : DataType.ofArray(type.dataType);
      }
    }
    throw QueryException.createUnsupported(
        "parameters of the type with OID " + Integer.toUnsignedString(oid));
  }
}
