package org.deskfarm.cli.postgres;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.net.PrivateFiles;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;

/** Listens on 127.0.0.1, and gives a session to each client that knows the password. */
public final class PostgresServer implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int VERSION_3 = 3 << 16;
  private static final int CANCEL = 80877102;
  private static final int WANTS_TLS = 80877103;
  private static final int WANTS_GSS = 80877104;
  private static final int MOST_OPENING_BYTES = 10_000;
  private static final int OPENING_MILLIS = 10_000;
  private static final int MOST_SESSIONS = 100;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ServerSocket listener;
  private final String user;
  private final String password;
  private final Scram scram;
  private final PgQueries queries;
  private final PgCatalogue catalogue;
  private final Semaphore room = new Semaphore(MOST_SESSIONS);

  /** By the secrets with which their clients can cancel. */
  private final Map<Long, PgSession> sessions = new ConcurrentHashMap<>();

  /** With port 0, the system picks one. */
  public PostgresServer(int port, String password, Cluster cluster, Jobs.Watcher watcher)
      throws IOException {
    this.password = password;
    user = cluster.credentials().identity().name();
    scram = new Scram(password);
    DuckDbLibrary library = DuckDbLibrary.load();
    queries = new PgQueries(cluster, new QueryPlanner(new DuckDbDatabase(library)), watcher);
    catalogue = new PgCatalogue(library, new PgTables(queries), user);
    try {
      listener = new ServerSocket(port, MOST_SESSIONS, InetAddress.ofLiteral(LOOPBACK));
    } catch (IOException e) {
      throw new IOException("can't listen on port " + port + ": " + e.getMessage(), e);
    }
    Thread.ofPlatform().daemon().name("postgres").start(this::accept);
  }

  /** The one that is kept beside a profile. It is made at the first call, and if it is renewed. */
  public static String passwordOf(Path profile, boolean renew) throws IOException {
    Path file = profile.resolveSibling(profile.getFileName() + ".postgres");
    if (renew || !Files.exists(file) || Files.readString(file).isBlank()) {
      byte[] secret = new byte[16];
      RANDOM.nextBytes(secret);
      PrivateFiles.write(file, HexFormat.of().formatHex(secret) + "\n");
    }
    return Files.readString(file).strip();
  }

  public String address() {
    return "postgresql://%s:%s@%s:%d/deskfarm"
        .formatted(
            URLEncoder.encode(user, StandardCharsets.UTF_8),
            password,
            LOOPBACK,
            listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serve(socket));
      } catch (IOException e) {
        // The client has gone already, or the gateway is ending.
      }
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      var out = new PgWriter(socket.getOutputStream());
      try {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(OPENING_MILLIS);
        open(socket, in, out);
      } catch (RuntimeException e) {
        out.error(PgError.of(e));
      }
    } catch (IOException e) {
      // The client has gone.
    }
  }

  private void open(Socket socket, DataInputStream in, PgWriter out) throws IOException {
    PgMessage first = PgMessage.readFirst(in, MOST_OPENING_BYTES);
    int code = first.int32();
    for (int asked = 0; asked < 2 && (code == WANTS_TLS || code == WANTS_GSS); asked++) {
      out.decline();
      first = PgMessage.readFirst(in, MOST_OPENING_BYTES);
      code = first.int32();
    }
    if (code == CANCEL) {
      long secret = (long) first.int32() << Integer.SIZE | Integer.toUnsignedLong(first.int32());
      PgSession session = sessions.get(secret);
      if (session != null) {
        session.cancel();
      }
      return;
    } else if (code >> 16 != VERSION_3 >> 16) {
      throw PgMessage.malformed("this server speaks version 3 of the protocol");
    } else if (code != VERSION_3) {
      out.int32(VERSION_3).int32(0).send('v');
    }
    Map<String, String> asked = new HashMap<>();
    for (String name = first.string(); !name.isEmpty(); name = first.string()) {
      asked.put(name, first.string());
    }
    scram.authenticate(in, out);
    var settings = new PgSettings(asked);
    if (!room.tryAcquire()) {
      throw new PgError(PgError.TOO_MANY, "the gateway has " + MOST_SESSIONS + " sessions already");
    }
    long secret = RANDOM.nextLong() & Long.MAX_VALUE;
    try {
      socket.setSoTimeout(0);
      out.int32(0).send('R');
      for (var setting : PgSettings.FIXED.entrySet()) {
        out.string(setting.getKey()).string(setting.getValue()).send('S');
      }
      out.int32((int) (secret >> Integer.SIZE)).int32((int) secret).send('K');
      var session = new PgSession(socket, in, out, queries, catalogue, settings);
      sessions.put(secret, session);
      session.serve();
    } finally {
      sessions.remove(secret);
      room.release();
    }
  }
}
