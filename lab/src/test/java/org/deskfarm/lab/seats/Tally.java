package org.deskfarm.lab.seats;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.DurabilityLevel;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.JobReply;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Orders;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.RequestId;

/**
 * A toy coordinator that counts changes and keeps a digest of their order. A status request reads
 * the count, and any other request is a change.
 */
final class Tally implements Replica {
  /** What any record of a job gives, and any watch. */
  private static final Reply COMMITTED =
      Reply.newBuilder()
          .setJob(
              JobReply.newBuilder().setStatus(JobStatus.newBuilder().setState(JobState.COMMITTED)))
          .build();

  /** A record of this user's ends the process that applies it. */
  static final String POISONER = "poisoner";

  Leadership leadership;

  private final Office office;
  private final Runnable die;
  private final Loop loop;

  /** For each caller, the serial of its last change, so that a repeat counts once. */
  private final Map<Long, Long> serials = new TreeMap<>();

  private long recoveries;
  private long count;
  private long digest;

  /** Bits that have flipped in this seat's memory: in its totals, and elsewhere in its state. */
  long damagedTotals;

  long damagedRest;

  /** A bit flips just before the next snapshot. */
  boolean damagedAtSnapshot;

  /** Set while this seat leads. */
  Log log;

  Tally(Office office, Loop loop, Runnable die) {
    this.die = die;
    this.office = office;
    this.loop = loop;
  }

  @Override
  public Reply apply(LogRecord record) {
    if (record.getUser().equals(POISONER)) {
      die.run();
    }
    RequestId id = record.getRequest();
    if (id.getSerial() > serials.getOrDefault(id.getCaller(), 0L)) {
      serials.put(id.getCaller(), id.getSerial());
      count++;
      office.lastRecordMillis = record.getTimeMillis();
      digest = digest * 1_000_003 + id.getCaller() + id.getSerial();
      office.applied(recoveries, count, digest);
    }
    return record.hasJob() ? COMMITTED : reply().build();
  }

  Set<Long> callers() {
    return serials.keySet();
  }

  private Reply.Builder reply() {
    return Reply.newBuilder().setStatus(ClusterStatus.newBuilder().setObjects(count));
  }

  @Override
  public List<ByteString> snapshot() {
    office.snapshots++;
    damagedRest |= damagedAtSnapshot ? 1 : 0;
    ByteBuffer callers = ByteBuffer.allocate(16 * serials.size());
    serials.forEach((caller, serial) -> callers.putLong(caller).putLong(serial));
    ByteBuffer totals =
        ByteBuffer.allocate(32)
            .putLong(recoveries)
            .putLong(count)
            .putLong(digest)
            .putLong(damagedRest);
    var parts =
        new ArrayList<>(
            List.of(ByteString.copyFrom(totals.flip()), ByteString.copyFrom(callers.flip())));
    parts.addAll(Collections.nCopies(office.spareSnapshotParts, office.sparePart));
    return parts;
  }

  @Override
  public List<ByteString> auditedState() {
    return List.of(ByteString.copyFromUtf8(Long.toString(digest ^ damagedRest)));
  }

  @Override
  public long summary() {
    return count ^ damagedTotals;
  }

  @Override
  public void restore(List<ByteString> snapshot) {
    ByteBuffer totals = snapshot.get(0).asReadOnlyByteBuffer();
    recoveries = totals.getLong();
    count = totals.getLong();
    digest = totals.getLong();
    damagedRest = totals.getLong();
    serials.clear();
    for (ByteBuffer callers = snapshot.get(1).asReadOnlyByteBuffer(); callers.hasRemaining(); ) {
      serials.put(callers.getLong(), callers.getLong());
    }
  }

  @Override
  public void recovered() {
    recoveries++;
  }

  @Override
  public Leadership lead(Log log) {
    office.leads(log);
    this.log = log;
    leadership =
        new Leadership() {
          // Those who have said hello, in place of a roster.
          private final Map<Link, PeerInfo> present = new LinkedHashMap<>();

          private final Map<Link, Long> heardAt = new HashMap<>();

          @Override
          public void receive(Link from, Message message) {
            if (message.hasHello()) {
              present.put(from, message.getHello().getInfo());
              heardAt.put(from, loop.now());
              var orders = Orders.newBuilder().setSeen(log.position()).setSeating(log.seating());
              from.send(Message.newBuilder().setOrders(orders).build());
              return;
            }
            RequestId id = message.getRequest().getId();
            Consumer<Reply.Builder> answer =
                reply ->
                    from.send(
                        Message.newBuilder()
                            .setReply(reply.setId(id).setSeen(log.position()))
                            .build());
            if (message.getRequest().hasStatus()) {
              log.read(
                  () -> {
                    Reply.Builder reply = reply();
                    log.whenKept(() -> answer.accept(reply));
                  });
            } else if (message.getRequest().getJob().hasWatch()) {
              log.read(
                  () ->
                      log.whenKept(
                          DurabilityLevel.of(message.getRequest(), COMMITTED),
                          () -> answer.accept(COMMITTED.toBuilder())));
            } else {
              var record = LogRecord.newBuilder().setRequest(id).setTimeMillis(loop.wallClock());
              log.append(
                  record.build(),
                  reply ->
                      log.whenKept(
                          DurabilityLevel.of(message.getRequest(), reply),
                          () -> answer.accept(reply.toBuilder())));
            }
          }

          @Override
          public void broken(Link link) {
            present.remove(link);
          }

          @Override
          public List<PeerInfo> candidates() {
            return present().stream().filter(PeerInfo::getMayHoldSeat).toList();
          }

          @Override
          public List<PeerInfo> present() {
            present.keySet().removeIf(link -> loop.now() - heardAt.get(link) > 2_000);
            return List.copyOf(present.values());
          }

          @Override
          public int eligible() {
            return office.desktops().size() + office.absentDesktops - office.revoked.size();
          }

          @Override
          public int members() {
            return office.claimedSize;
          }

          @Override
          public boolean isRevoked(String peer) {
            return office.revoked.contains(peer);
          }

          @Override
          public void depose() {
            office.deposed(log);
          }
        };
    return leadership;
  }
}
