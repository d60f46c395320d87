package io.crossdock.frontend.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.session.Session;
import io.crossdock.master.session.TransactionStatus;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The simple and extended query protocols of an authenticated connection. */
final class QueryProcessor {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryProcessor.class);
  private static final String UNNAMED = "";
  private static final int MAX_STATEMENT_COUNT = 10_000;
  private static final int MAX_PORTAL_COUNT = 1_000;

  private final Session session;
  private final SessionDrain drain;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final Map<String, ClientStatement> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();
  private final Map<String, String> reportedSettings = new HashMap<>();
  private boolean isSkippingUntilSync;
  private long arrivedBytesAtParse;
  private volatile boolean isIdle;

  QueryProcessor(Session session, MessageReader reader, MessageWriter writer, SessionDrain drain) {
    this.session = session;
    this.drain = drain;
    this.reader = reader;
    this.writer = writer;
    session.setCopyChannel(new CopyProtocol(reader, writer));
  }

  /** Returns at Terminate. An exception from this method is fatal to the connection. */
  void processMessages() throws IOException {
    try {
      writeReadyForQuery();
      while (true) {
        drain.beginRead(!isIdle || session.getTransactionStatus() != TransactionStatus.IDLE);
        Message message =
            reader.readMessage(MessageReader.MAX_MESSAGE_BYTES, session.getIdleTimeout());
        if (!drain.endRead()) {
          return;
        }
        isIdle = false;
        session.setPipelined(reader.getConsumedByteCount() <= arrivedBytesAtParse);
        char type = message.getType();
        if (type == 'X') {
          return;
        }
        if ("QPBDECSHFdcf".indexOf(type) < 0) {
          throw new QueryException(
              SqlState.PROTOCOL_VIOLATION, "invalid message type " + (int) type);
        }
        if (!isSkippingUntilSync || type == 'S') {
          processMessage(message);
        }
      }
    } finally {
      reader.releaseMessage();
      closePortalsFrom(0);
    }
  }

  boolean isIdle() {
    return isIdle;
  }

  /**
   * Handles a cancel request, on any thread. One that arrives after ReadyForQuery is ignored, so
   * that it does not end an open cursor or portal.
   */
  void cancelStatement() {
    if (!isIdle) {
      session.cancel();
    }
  }

  private void processMessage(Message message) throws IOException {
    try {
      switch (message.getType()) {
        case 'Q' -> runSimpleQuery(message.readString());
        case 'P' -> parseStatement(message);
        case 'B' -> bindPortal(message);
        case 'D' -> describeObject(message);
        case 'E' -> executePortal(message);
        case 'C' -> closeObject(message);
        case 'S' -> endImplicitTransaction();
        case 'H' -> writer.flush();
        case 'F' -> throw QueryException.createUnsupported("the function call protocol");
        default -> {} // Like PostgreSQL, ignore COPY messages outside COPY.
      }
    } catch (RuntimeException | StackOverflowError failure) {
      session.failTransaction();
      if (drain.isForced()
          && QueryException.from(failure).getSqlState() == SqlState.QUERY_CANCELED) {
        throw drain.createShutdownError();
      }
      writeNotices();
      writer.writeError("ERROR", convertFailure(failure));
      writer.flush();
      isSkippingUntilSync = true;
    }
    if ("QSF".indexOf(message.getType()) >= 0) {
      if (isSkippingUntilSync) {
        isSkippingUntilSync = false;
        endImplicitTransaction();
      }
      writeReadyForQuery();
    }
    writer.flushIfFull();
  }

  static QueryException convertFailure(Throwable failure) {

    QueryException error = QueryException.from(failure);
    if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("A statement failed with an internal error", failure);
    }
    return error;
  }

  private void runSimpleQuery(String sql) throws IOException {
    statements.remove(UNNAMED);
    closePortal(UNNAMED);
    List<ParsedStatement> parsedStatements = session.parse(sql);
    if (parsedStatements.isEmpty()) {
      writer.writeEmptyMessage('I');
    }
    for (int index = 0; index < parsedStatements.size(); index++) {
      String commandTag;
      ClientStatement statement =
          new ClientStatement(session, statements, parsedStatements.get(index), List.of());
      try (Portal portal =
          new Portal(statement, List.of(), FormatCodes.ALL_TEXT, session.getLastSavepointId())) {
        List<ResultColumn> columns = portal.openResult().getColumns();
        if (columns != null) {
          RowEncoder.writeDescription(columns, FormatCodes.ALL_TEXT, writer);
        }
        commandTag = portal.writeRows(0, session.getTimeZone(), writer);
      }
      finishStatement(statement, requireNonNull(commandTag));
      if (index == parsedStatements.size() - 1) {
        // A failed commit must replace the last CommandComplete.
        endImplicitTransaction();
      }
      writeCommandComplete(requireNonNull(commandTag));
    }
  }

  private void parseStatement(Message message) throws IOException {
    String name = message.readString();
    String sql = message.readString();
    List<Integer> declaredOids =
        Stream.generate(message::readInt).limit(message.readUnsignedShort()).toList();
    if (name.equals(UNNAMED)) {
      statements.remove(UNNAMED);
    }
    checkNameAvailable(statements, name);
    List<ParsedStatement> parsedStatements = session.parse(sql);
    if (parsedStatements.size() > 1) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    ClientStatement statement =
        new ClientStatement(
            session,
            statements,
            parsedStatements.isEmpty() ? null : parsedStatements.getFirst(),
            declaredOids);
    // Drivers send a one-off query as Parse, Bind, Describe and Execute in one packet. Leaving its
    // types unresolved until Execute plans it once instead of twice.
    boolean isOneOffQuery =
        name.equals(UNNAMED)
            && !statement.hasParameters()
            && reader.isUnnamedPortalMessageNext('B');
    if (!statement.isEmpty() && !isOneOffQuery) {
      if (!statement.isExecute()) {
        arrivedBytesAtParse = reader.countArrivedBytes();
      }
      statement.resolveTypes();
    }
    statements.put(name, statement);
    writer.writeEmptyMessage('1');
  }

  static void checkNameAvailable(Map<String, ClientStatement> statements, String name) {
    if (statements.containsKey(name)) {
      throw new QueryException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    checkLimit(statements.size(), MAX_STATEMENT_COUNT, "prepared statements");
  }

  private void bindPortal(Message message) {
    String name = message.readString();
    ClientStatement statement = ClientStatement.getStatement(statements, message.readString());
    if (name.equals(UNNAMED)) {
      closePortal(UNNAMED);
    } else if (portals.containsKey(name)) {
      throw new QueryException(SqlState.DUPLICATE_CURSOR, "portal \"" + name + "\" already exists");
    }
    checkLimit(portals.size(), MAX_PORTAL_COUNT, "portals");
    List<Literal> parameters = readParameters(message, statement);
    Portal portal =
        new Portal(
            statement, parameters, FormatCodes.readFrom(message), session.getLastSavepointId());
    // Other statements can run before a named portal's first Execute.
    if (!name.equals(UNNAMED) && statement.isQuery()) {
      portal.startSuspended();
    }
    portals.put(name, portal);
    writer.writeEmptyMessage('2');
  }

  private List<Literal> readParameters(Message message, ClientStatement statement) {
    List<DataType> types = statement.getParameterTypes();
    FormatCodes formats = FormatCodes.readFrom(message);
    int valueCount = message.readUnsignedShort();
    if (valueCount != types.size()) {
      throw new QueryException(
          SqlState.PROTOCOL_VIOLATION,
          "the Bind message supplies %d parameters, but the statement requires %d"
              .formatted(valueCount, types.size()));
    }
    formats.checkValueCount(valueCount, "parameters");
    List<Literal> parameters = new ArrayList<>();
    for (DataType type : types) {
      int length = message.readInt();
      boolean isBinary = formats.isBinary(parameters.size());
      if (length == -1) {
        parameters.add(new Literal(type, ScalarValue.ofNull()));
      } else if (isBinary
          && statement.getParameterOid(parameters.size()) == ParameterDecoder.OID_TYPE_OID) {
        parameters.add(ParameterDecoder.decodeBinaryOid(message.readBytes(length)));
      } else if (isBinary
          && statement.getParameterOid(parameters.size()) == ParameterDecoder.OID_ARRAY_TYPE_OID) {
        parameters.add(ParameterDecoder.decodeBinaryOidArray(message.readBytes(length)));
      } else {
        parameters.add(
            ParameterDecoder.decodeParameter(
                type, message.readBytes(length), isBinary, session.getTimeZone()));
      }
    }
    return parameters;
  }

  private void describeObject(Message message) throws IOException {
    boolean isStatement = readIsStatement(message);
    String name = message.readString();
    if (isStatement) {
      ClientStatement statement = ClientStatement.getStatement(statements, name);
      List<ResultColumn> columns = statement.getResultColumns();
      int parameterCount = statement.getParameterTypes().size();
      writer.beginMessage('t').putShort(parameterCount);
      IntStream.range(0, parameterCount)
          .forEach(index -> writer.putInt(statement.getParameterOid(index)));
      writer.endMessage();
      RowEncoder.writeDescription(columns, FormatCodes.ALL_TEXT, writer);
      return;
    }
    if (!portals.containsKey(name)) {
      // In PostgreSQL, DECLARE creates a portal.
      RowEncoder.writeDescription(session.getCursorColumns(name), FormatCodes.ALL_TEXT, writer);
      return;
    }
    Portal portal = getPortal(name);
    boolean startsExecution =
        name.equals(UNNAMED)
            && !portal.getStatement().isEmpty()
            && !portal.getStatement().isCopy()
            && reader.isUnnamedPortalMessageNext('E');
    RowEncoder.writeDescription(
        startsExecution
            ? portal.openResult().getColumns()
            : portal.getStatement().getResultColumns(),
        portal.getResultFormats(),
        writer);
  }

  private void executePortal(Message message) throws IOException {
    Portal portal = getPortal(message.readString());
    int maxRowCount = message.readInt();
    if (portal.getStatement().isEmpty()) {
      writer.writeEmptyMessage('I');
      return;
    }
    String commandTag = portal.writeRows(maxRowCount, session.getTimeZone(), writer);
    if (commandTag == null) {
      writer.writeEmptyMessage('s');
    } else {
      finishStatement(portal.getStatement(), commandTag);
      writeCommandComplete(commandTag);
    }
  }

  /**
   * The end of a transaction, or a rollback to a savepoint, closes the portals that it contains.
   */
  private void finishStatement(ClientStatement statement, String commandTag) {
    statement.updateNamedStatements();
    if (commandTag.equals("COMMIT") || commandTag.equals("ROLLBACK")) {
      closePortalsFrom(session.getLastSavepointId());
    }
  }

  private void closeObject(Message message) {
    if (readIsStatement(message)) {
      statements.remove(message.readString());
    } else {
      closePortal(message.readString());
    }
    writer.writeEmptyMessage('3');
  }

  private static boolean readIsStatement(Message message) {
    char objectType = message.readChar();
    if (objectType != 'S' && objectType != 'P') {
      throw new QueryException(
          SqlState.PROTOCOL_VIOLATION,
          "invalid object type " + (int) objectType + "; expected S or P");
    }
    return objectType == 'S';
  }

  /**
   * Portals last as long as their transaction. An error ends those that follow its last savepoint.
   */
  private void endImplicitTransaction() {
    if (session.getTransactionStatus() != TransactionStatus.IN_TRANSACTION) {
      closePortalsFrom(session.getLastSavepointId());
    }
    session.sync();
  }

  private void writeCommandComplete(String commandTag) throws IOException {
    writer.flushIfDelayed();
    writeNotices();
    writer.beginMessage('C').putString(commandTag).endMessage();
  }

  private void writeNotices() {
    session.drainNotices().forEach(writer::writeNotice);
  }

  private void writeReadyForQuery() throws IOException {
    session
        .getReportedSettings()
        .forEach((name, value) -> {
          if (!value.equals(reportedSettings.put(name, value))) {
            writer.beginMessage('S').putString(name).putString(value).endMessage();
          }
        });
    char status =
        switch (session.getTransactionStatus()) {
          case IDLE -> 'I';
          case IN_TRANSACTION -> 'T';
          case FAILED -> 'E';
        };
    isIdle = true;
    writer.beginMessage('Z').putByte(status).endMessage();
    writer.flush();
  }

  private Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new QueryException(
          SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
    }
    return portal;
  }

  private void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      portal.close();
    }
  }

  private void closePortalsFrom(long savepointId) {
    List.copyOf(
            Maps.filterValues(portals, portal -> portal.getSavepointId() >= savepointId).keySet())
        .forEach(this::closePortal);
  }

  private static void checkLimit(int count, int limit, String objectDescription) {
    if (count >= limit) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a connection can have at most %d %s".formatted(limit, objectDescription));
    }
  }
}
