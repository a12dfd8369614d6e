package org.deskfarm.core.store.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
    refresh(
        List.of(path),
        call,
        () ->
            call.read(
                () ->
                    Reply.newBuilder()
                        .setStore(
                            StoreReply.newBuilder()
                                .setErasures(
                                    new Remainders(catalogue, path, call.caller()).report()))));
  }

  /** So that a backup gets the credit for all that has been purged before it. */
  void refreshAll(Call call, Runnable then) {
    refresh(catalogue.sweeps.paths(), call, then);
  }

  private void refresh(List<String> paths, Call call, Runnable then) {
    List<Sweep> due = new ArrayList<>();
    for (String path : paths) {
      try {
        Optional.ofNullable(new Remainders(catalogue, path, call.caller()).sweepToBegin())
            .ifPresent(due::add);
      } catch (Refused _) {
        // The table has gone, or the answer will say what is wrong.
      }
    }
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
