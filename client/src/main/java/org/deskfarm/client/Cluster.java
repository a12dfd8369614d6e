package org.deskfarm.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.deskfarm.client.backup.BackupRun;
import org.deskfarm.client.backup.KnownFolders;
import org.deskfarm.client.backup.RestoreRun;
import org.deskfarm.client.direct.DirectQueries;
import org.deskfarm.client.table.Queries;
import org.deskfarm.client.table.RecentTables;
import org.deskfarm.client.table.TableStatements;
import org.deskfarm.client.table.Tables;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.quorum.log.QuorumStatus;
import org.deskfarm.format.wire.BackupFolder;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.net.BlockingRequests;
import org.deskfarm.net.Credentials;
import org.deskfarm.transfer.Transfers;

/** What a user can do with a cluster, from any number of threads. */
public final class Cluster implements AutoCloseable {
  private final Connection connection;
  private final BlockingRequests requests;
  private final Transfers transfers;
  private final DirectQueries direct;
  private final RecentTables recentTables = new RecentTables();

  /** Takes the connection over. Each request waits up to {@code patience} for a leader's answer. */
  public Cluster(Connection connection, Duration patience) {
    this.connection = connection;
    requests = connection.requests(patience);
    transfers = new Transfers(connection.transport.streams(), requests, "");
    direct = new DirectQueries(requests, connection.transport.streams());
  }

  public static Cluster connect(Path profile, Duration patience) throws IOException {
    return new Cluster(new Connection(profile), patience);
  }

  public Names names() {
    return new Names(requests);
  }

  public Shares shares() {
    return new Shares(requests);
  }

  public Store store() {
    return new Store(requests, transfers);
  }

  /** The folders that it has used are remembered beside {@code profile}. */
  public BackupRun backup(Path folder, Path profile) {
    return new BackupRun(
        requests,
        transfers,
        connection.profile.credentials(),
        folder,
        Connection.beside(profile, ".backups"));
  }

  /** After a recovery, which may have forgotten some, so that erasures list them again. */
  public void recallBackups(Path profile) throws IOException, InterruptedException {
    for (BackupFolder folder : KnownFolders.all(Connection.beside(profile, ".backups"))) {
      names().noteBackups(folder);
    }
  }

  public RestoreRun restore(Path folder) {
    return new RestoreRun(requests, transfers, folder);
  }

  public Tables tables() {
    return new Tables(names(), store(), jobs());
  }

  public TableStatements statements() {
    return new TableStatements(names(), tables(), queries(), jobs());
  }

  public Queries queries() {
    return new Queries(tables(), recentTables, store(), jobs(), direct);
  }

  public Jobs jobs() {
    return new Jobs(requests, store(), connection.user);
  }

  /** {@code authority} is read only for what the leader can't sign. */
  public Access access(Path authority) {
    return new Access(requests, connection.profile.credentials(), authority);
  }

  /** For requests that have no method here. */
  public Requests requests() {
    return requests;
  }

  /** Throws {@link org.deskfarm.core.env.Refused} if the office runs another release. */
  public void greet() throws Unreachable, InterruptedException {
    requests()
        .ask(Request.newBuilder().setGreeting(true).setStatus(StatusRequest.getDefaultInstance()));
  }

  public ClusterStatus status() throws Unreachable, InterruptedException {
    requests.refreshSeats();
    return status(requests);
  }

  public ClusterStatus statusForMetrics() throws Unreachable, InterruptedException {
    return requests
        .ask(Request.newBuilder().setStatus(StatusRequest.newBuilder().setForMetrics(true)))
        .getStatus();
  }

  public Credentials credentials() {
    return connection.credentials();
  }

  static ClusterStatus status(Requests requests) throws Unreachable, InterruptedException {
    var status = Request.newBuilder().setStatus(StatusRequest.getDefaultInstance());
    return requests.ask(status).getStatus();
  }

  /** Which seats answer: what can be told without a quorum. */
  public QuorumStatus rollCall() throws InterruptedException {
    return requests.rollCall();
  }

  @Override
  public void close() {
    connection.close();
  }
}
