package org.deskfarm.transfer;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.CheckObjects;
import org.deskfarm.format.wire.CheckReport;
import org.deskfarm.format.wire.DirectResult;
import org.deskfarm.format.wire.DirectTask;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.ReadGathered;
import org.deskfarm.format.wire.ReadPieces;
import org.deskfarm.format.wire.TransferRequest;
import org.deskfarm.format.wire.WriteObject;
import org.deskfarm.format.wire.WriteOutcome;
import org.deskfarm.net.BulkStream;
import org.deskfarm.net.Streams;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A holder's end of the transfer protocol. */
public final class TransferServer implements Streams.Handler {
  /** Runs the tasks of direct queries, which come on streams too. */
  public interface QueryHost {
    DirectResult run(DirectTask task, BulkStream client) throws InterruptedException;
  }

  private static final Logger log = LoggerFactory.getLogger(TransferServer.class);

  private static final long CHECK_REPORT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MOST_DIGESTS_PER_REPORT = 1_000;

  private final Holders holders;
  private final LocalStore store;
  private volatile QueryHost queries =
      (_, _) -> DirectResult.newBuilder().setOutcome(DirectResult.Outcome.NOT_HERE).build();

  private volatile Function<ReadGathered, List<Extent>> gathered = _ -> List.of();

  public TransferServer(Holders holders, LocalStore store) {
    this.holders = holders;
    this.store = store;
  }

  public void hostQueriesWith(QueryHost host) {
    queries = host;
  }

  public void findGatheredWith(Function<ReadGathered, List<Extent>> pieces) {
    gathered = pieces;
  }

  @Override
  public void serve(BulkStream stream) throws IOException, InterruptedException {
    TransferRequest request = TransferRequest.parseFrom(stream.receiveMessage());
    switch (request.getKindCase()) {
      case WRITE -> stream.finishWith(write(request.getWrite(), stream).toByteArray());
      case READ -> PieceSender.send(store, stream, request.getRead());
      case PIECES -> sendPieces(request.getPieces(), stream);
      case GATHERED -> sendGathered(request.getGathered(), stream);
      case SUM -> RemoteSum.serve(holders, request.getSum(), stream);
      case CHECK -> check(request.getCheck(), stream);
      case DIRECT -> stream.sendMessage(queries.run(request.getDirect(), stream).toByteArray());
      case LIST -> ListTransfer.serve(holders.chooser().lists, request.getList(), stream);
      case KIND_NOT_SET -> throw new IOException("a request of an unknown kind");
    }
  }

  private void sendGathered(ReadGathered request, BulkStream stream) throws IOException {
    if (stream.remote().role() != Identity.Role.PEER) {
      throw new IOException("only a peer may copy a job's range");
    }
    PieceSender.sendGathered(store, stream, gathered.apply(request));
  }

  private void sendPieces(ReadPieces request, BulkStream stream)
      throws IOException, InterruptedException {
    long[] runs = new long[request.getRunsCount()];
    Arrays.setAll(runs, request::getRuns);
    int[] sections = new int[request.getSectionsCount()];
    Arrays.setAll(sections, request::getSections);
    PieceSender.send(store, stream, runs, sections);
  }

  /** Passes each block on before writing it, so that the whole chain writes and syncs at once. */
  private WriteOutcome write(WriteObject request, BulkStream stream)
      throws IOException, InterruptedException {
    ObjectRef object = request.getObject();
    var unread = new AtomicLong(object.getSize());
    try (LocalStore.Incoming incoming = store.receive(object);
        var onward = new Relay(holders, request, stream)) {
      Bytes.of(stream, object.getSize())
          .countedBy(count -> unread.addAndGet(-count))
          .writeTo(
              block -> {
                onward.send(next -> next.send(block.duplicate()));
                incoming.write(block);
              });
      incoming.commit(onward);
      if (request.getAnnounce()) {
        store.announce(object.getId());
      }
      return WriteOutcome.newBuilder()
          .addCopies(store.identity())
          .mergeFrom(onward.outcome())
          .build();
    } catch (BulkStream.Broken writerLeft) {
      throw writerLeft;
    } catch (IOException e) {
      log.info("Did not store object {}: {}", ObjectIds.name(object.getId()), e.getMessage());
      // The writer listens for the reason only once it has sent everything.
      stream.receive(unread.get(), _ -> {});
      return Chain.failure(store.identity().getPeer(), String.valueOf(e.getMessage()));
    }
  }

  /** Reports now and then, which keeps the stream alive and stops the work if the asker left. */
  private void check(CheckObjects request, BulkStream stream)
      throws IOException, InterruptedException {
    CheckReport.Builder report = CheckReport.newBuilder();
    long reportedAt = System.nanoTime();
    for (long id : request.getEverything() ? store.objects() : request.getObjectsList()) {
      var digest = new AtomicLong();
      switch (store.check(id, digest::set)) {
        case SOUND -> report.putDigests(id, digest.get());
        case DAMAGED, UNREADABLE -> report.addDamaged(id);
        case ABSENT -> report.addAbsent(id);
      }
      if (System.nanoTime() - reportedAt > CHECK_REPORT_NANOS
          || report.getDigestsCount() == MOST_DIGESTS_PER_REPORT) {
        stream.sendMessage(report.build().toByteArray());
        report.clear();
        reportedAt = System.nanoTime();
      }
    }
    stream.sendMessage(report.setDone(true).build().toByteArray());
  }
}
