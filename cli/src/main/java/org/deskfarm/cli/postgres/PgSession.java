package org.deskfarm.cli.postgres;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.sql.plan.RefusedStatementException;

/** The simple and the extended protocol, for one client that has given the password. */
final class PgSession {
  private static final int MOST_MESSAGE_BYTES = 4 << 20;
  private static final int MOST_STATEMENTS = 10_000;

  private record Prepared(String text, List<Integer> types, PgPromise promise) {}

  private final Socket socket;
  private final DataInputStream in;
  private final PgWriter out;
  private final PgCommands commands;
  private final Map<String, Prepared> prepared = new HashMap<>();
  private volatile boolean cancelled;

  /** After an error in the extended protocol, all is passed over until a Sync. */
  private boolean failed;

  /** {@code in} must support marks. */
  PgSession(
      Socket socket,
      DataInputStream in,
      PgWriter out,
      PgQueries queries,
      PgCatalogue catalogue,
      PgSettings settings) {
    this.socket = socket;
    this.in = in;
    this.out = out;
    commands = new PgCommands(queries, catalogue, settings, this::checkClient);
  }

  /** From any thread. It has no effect between statements. */
  void cancel() {
    cancelled = true;
  }

  /** Until the client leaves, or a fatal {@link PgError}. */
  void serve() throws IOException {
    try (commands) {
      ready();
      for (PgMessage next = receive(); next.kind != 'X'; next = receive()) {
        cancelled = false;
        try {
          if (!failed) {
            handle(next);
          }
        } catch (PgError | RefusedStatementException e) {
          PgError error = PgError.of(e);
          if (error.isFatal()) {
            throw error;
          }
          out.error(error);
          commands.close();
          failed = true;
        }
        if (next.kind == 'S' || next.kind == 'Q') {
          failed = false;
          ready();
        }
      }
    }
  }

  private PgMessage receive() throws IOException {
    return PgMessage.read(in, MOST_MESSAGE_BYTES);
  }

  private void handle(PgMessage message) throws IOException {
    switch (message.kind) {
      case 'Q' -> runScript(message);
      case 'P' -> parse(message);
      case 'B' -> bind(message);
      case 'D' -> describe(message);
      case 'E' -> {
        String portal = message.string();
        int limit = message.int32();
        message.requireEnd();
        commands.execute(commands.portal(portal), limit, out, this::checkCancelled);
      }
      case 'C' -> {
        if (namesStatement(message)) {
          prepared.remove(message.string());
        } else {
          commands.close(message.string());
        }
        out.send('3');
      }
      case 'H' -> out.flush();
      case 'S' -> message.requireEnd();
      default -> throw PgMessage.malformed("no message is of the kind " + (int) message.kind);
    }
  }

  private void runScript(PgMessage message) throws IOException {
    List<String> statements = PgText.statements(message.string());
    message.requireEnd();
    for (String text : statements.isEmpty() ? List.of("") : statements) {
      PgCommands.Bound bound = commands.bind("", text, Map.of(), List.of(), new PgPromise(false));
      if (bound.portal() != null) {
        bound.portal().describe(out);
      }
      commands.execute(bound, 0, out, this::checkCancelled);
      forgetIfAsked(text);
    }
  }

  private void forgetIfAsked(String text) {
    List<String> words = PgText.words(text);
    if (!words.isEmpty() && words.getFirst().matches("(?i)DEALLOCATE|DISCARD")) {
      prepared
          .keySet()
          .removeIf(name -> words.getLast().equalsIgnoreCase("ALL") || words.contains(name));
    }
  }

  private void parse(PgMessage message) throws IOException {
    String name = message.string();
    List<String> statements = PgText.statements(message.string());
    List<Integer> types = new ArrayList<>(message.list(message::int32));
    message.requireEnd();
    if (statements.size() > 1) {
      throw new PgError(PgError.BAD_STATEMENT, "a prepared statement can't be several");
    } else if (prepared.size() >= MOST_STATEMENTS) {
      throw new PgError("54000", "a session may prepare " + MOST_STATEMENTS + " statements");
    }
    String text = statements.isEmpty() ? "" : statements.getFirst();
    int count = PgText.parameters(text).stream().mapToInt(number -> number).max().orElse(0);
    while (types.size() < count) {
      types.add(0);
    }
    for (int number : PgText.listParameters(text)) {
      if (number > 0 && number <= types.size() && types.get(number - 1) == 0) {
        types.set(number - 1, PgParameters.UNTYPED_ARRAY);
      }
    }
    var promise = new PgPromise(types.stream().anyMatch(PgParameters::swaysDecimals));
    prepared.put(name, new Prepared(text, types, promise));
    out.send('1');
  }

  private void bind(PgMessage message) throws IOException {
    String portal = message.string();
    String name = message.string();
    List<Integer> formats = message.list(message::int16);
    List<Optional<byte[]>> values = message.list(() -> Optional.ofNullable(message.value()));
    List<Integer> resultFormats = message.list(message::int16);
    message.requireEnd();
    Prepared statement = statement(name);
    if (values.size() != statement.types.size()) {
      throw new PgError(
          PgError.BAD_STATEMENT,
          "the statement takes %d parameters, not %d"
              .formatted(statement.types.size(), values.size()));
    }
    Map<String, PlanExpression> parameters = new HashMap<>();
    for (int number : numbers(statement)) {
      parameters.put(
          Integer.toString(number),
          PgParameters.of(
              statement.types.get(number - 1),
              PgPortal.isBinary(formats, number - 1),
              values.get(number - 1).orElse(null)));
    }
    var _ = commands.bind(portal, statement.text, parameters, resultFormats, statement.promise);
    out.send('2');
  }

  private void describe(PgMessage message) throws IOException {
    boolean ofStatement = namesStatement(message);
    String name = message.string();
    message.requireEnd();
    if (ofStatement) {
      describeStatement(name);
      return;
    }
    PgPortal portal = commands.portal(name).portal();
    if (portal == null) {
      out.send('n');
    } else {
      portal.describe(out);
    }
  }

  private void describeStatement(String name) throws IOException {
    Prepared statement = statement(name);
    List<SqlColumn> columns = PgCommands.givesRows(statement.text) ? columns(statement) : null;
    var _ = out.int16(statement.types.size());
    for (int type : statement.types) {
      var _ =
          out.int32(
              switch (type) {
                case PgParameters.UNTYPED -> PgType.TEXT.oid;
                case PgParameters.UNTYPED_ARRAY -> PgParameters.TEXT_ARRAY;
                default -> type;
              });
    }
    out.send('t');
    if (columns == null) {
      out.send('n');
    } else {
      PgPortal.describe(statement.promise.fix(columns), List.of(), out);
    }
  }

  private List<SqlColumn> columns(Prepared statement) throws IOException {
    if (statement.types.isEmpty()) {
      return commands.columns(statement.text, Map.of());
    }
    try {
      return commands.columns(statement.text, standIns(statement, true));
    } catch (PgError | RefusedStatementException e) {
      checkCancelled();
      return commands.columns(statement.text, standIns(statement, false));
    }
  }

  private static Map<String, PlanExpression> standIns(Prepared statement, boolean typed) {
    Map<String, PlanExpression> standIns = new HashMap<>();
    for (int number : numbers(statement)) {
      standIns.put(
          Integer.toString(number), PgParameters.standIn(statement.types.get(number - 1), typed));
    }
    return standIns;
  }

  private static List<Integer> numbers(Prepared statement) {
    return PgText.parameters(statement.text).stream().filter(number -> number > 0).toList();
  }

  private static boolean namesStatement(PgMessage message) {
    char what = message.letter();
    if (what != 'S' && what != 'P') {
      throw PgMessage.malformed("a statement or a portal was expected");
    }
    return what == 'S';
  }

  private Prepared statement(String name) {
    Prepared statement = prepared.get(name);
    if (statement == null) {
      throw new PgError(PgError.UNKNOWN_NAME, "no statement was prepared as \"" + name + "\"");
    }
    return statement;
  }

  private void ready() throws IOException {
    if (!commands.inTransaction()) {
      commands.close();
    }
    out.int8(commands.inTransaction() ? 'T' : 'I').send('Z');
    out.flush();
  }

  private void checkCancelled() {
    if (cancelled) {
      throw PgError.cancelled();
    }
  }

  /** A client's end lies behind whatever it has sent ahead, such as a Sync. */
  private void checkClient() throws IOException {
    checkCancelled();
    int ahead = Math.min(in.available(), MOST_MESSAGE_BYTES);
    in.mark(ahead + 1);
    socket.setSoTimeout(1);
    try {
      in.skipNBytes(ahead);
      if (in.read() < 0) {
        throw new EOFException();
      }
    } catch (SocketTimeoutException stillThere) {
      // It waits for its answer.
    } finally {
      socket.setSoTimeout(0);
      in.reset();
    }
  }
}
