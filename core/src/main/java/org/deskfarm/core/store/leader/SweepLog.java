package org.deskfarm.core.store.leader;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Remainders;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.Sweep;
import org.deskfarm.format.wire.SweptDisks;

/** Answers what remains of a table's erased rows, and logs what that answer rests on. */
final class SweepLog {
  private static final long QUIET_MILLIS = 1_000;

  private final Catalogue catalogue;
  private final Members members;
  private final Recorder recorder;
  private long lookAt;

  SweepLog(Catalogue catalogue, Members members, Recorder recorder) {
    this.catalogue = catalogue;
    this.members = members;
    this.recorder = recorder;
  }

  void report(String typed, Call call) {
    String path = catalogue.spelling(Paths.tidy(typed));
    log(
        dueAt(path, call),
        () ->
            call.read(
                () ->
                    Reply.newBuilder()
                        .setStore(
                            StoreReply.newBuilder()
                                .setErasures(
                                    new Remainders(catalogue, path, call.caller()).report()))));
  }

  private List<Sweep> dueAt(String path, Call call) {
    try {
      return Stream.ofNullable(new Remainders(catalogue, path, call.caller()).sweepToBegin())
          .toList();
    } catch (Refused _) {
      // The answer will say what is wrong.
      return List.of();
    }
  }

  /** For a backup, which only an administrator may ask for. */
  void refreshAll(Call call, Runnable then) {
    log(Remainders.sweepsBeforeBackup(catalogue, call.caller()), then);
  }

  private void log(List<Sweep> due, Runnable then) {
    for (int at = 0; at < due.size(); at++) {
      recorder.append(
          StoreRecord.newBuilder().setBeginSweep(due.get(at)),
          at == due.size() - 1 ? then : () -> {});
    }
    if (due.isEmpty()) {
      then.run();
    }
  }

  /** Whether there is news of disks that should not wait for the next record of time. */
  boolean hasNews(long now) {
    if (catalogue.sweeps.serial() == 0 || now < lookAt) {
      return false;
    }
    lookAt = now + QUIET_MILLIS;
    return !news().isEmpty();
  }

  List<SweptDisks> news() {
    Map<Long, SweptDisks.Builder> bySerial = new TreeMap<>();
    for (Member member : members.everyReconciled()) {
      if (member.sweptAt > member.peer.sweptAt) {
        bySerial
            .computeIfAbsent(member.sweptAt, serial -> SweptDisks.newBuilder().setSerial(serial))
            .addPeers(member.name());
      }
    }
    return bySerial.values().stream().map(SweptDisks.Builder::build).toList();
  }
}
