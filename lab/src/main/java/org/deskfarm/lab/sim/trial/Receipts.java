package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.RecoveredFolders;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRequest;

/** Holds an office to what its clients were told, whichever history it now has. */
final class Receipts {
  final List<Receipt> all = new ArrayList<>();
  private final Office office;
  private Position lastChange = Position.getDefaultInstance();
  private int names;

  Receipts(Office office) {
    this.office = office;
  }

  String newName() {
    return "/file" + names++;
  }

  Receipt open() {
    all.add(new Receipt(newName()));
    return all.getLast();
  }

  /** The latest that a client has been told of. */
  Position lastChange() {
    return lastChange;
  }

  void told(Reply reply) {
    Position change = reply.getSeen().getChange();
    if (change.getEpoch() != lastChange.getEpoch() || change.getIndex() > lastChange.getIndex()) {
      lastChange = change;
    }
  }

  void acknowledged(Receipt receipt, Reply reply) {
    told(reply);
    office.trace.note(receipt, "is acknowledged");
    receipt.promised = true;
    receipt.settled = true;
    office.trace.require(
        receipt.chunks.stream().allMatch(id -> office.contents.tags(id) >= 3),
        "promise 1: fewer than three PCs have a tag for some chunk of the acknowledged",
        receipt);
  }

  boolean promises(long chunk) {
    return all.stream().anyMatch(receipt -> receipt.promised && receipt.chunks.contains(chunk));
  }

  /** What only tags can bring back is lost if faults have taken every copy, or every tag. */
  void excuseUntagged() {
    for (Receipt receipt : all) {
      for (long id : receipt.chunks) {
        if (receipt.promised
            && (office.contents.holders(id).isEmpty()
                || office.pcs.stream().noneMatch(pc -> tagged(pc, id)))) {
          office.trace.require(
              office.contents.harmed(id),
              "promise 1: no PC has a tag for",
              TrialLog.object(id),
              "of the acknowledged",
              receipt);
          receipt.promised = false;
          receipt.settled = false;
        }
      }
    }
  }

  /** If the surviving catalogue had every change, the names are {@code exact} too. */
  void requireKept(User user, boolean exact) {
    List<String> running =
        office.history.books().jobs.values().stream()
            .map(JobImage::getStatus)
            .filter(job -> job.getState() == JobState.RUNNING)
            .map(JobStatus::getOutput)
            .toList();
    for (Receipt receipt : all) {
      List<String> found = new ArrayList<>();
      List<Long> kept = List.of();
      for (String name : placesOf(receipt).toList()) {
        Reply opened = open(user, name);
        if (!opened.hasRefusal()) {
          requireWhole(receipt, name, User.chunksIn(opened));
          if (exact && receipt.commitsAgain && name.equals(receipt.names.getFirst())) {
            continue;
          }
          if (found.isEmpty()) {
            kept = User.chunksIn(opened);
          }
          found.add(name);
        }
      }
      TrialLog trace = office.trace;
      trace.require(found.size() <= 1 || !exact, receipt, "is there twice:", found);
      trace.require(!receipt.promised || !found.isEmpty(), "promise 1:", receipt, "is lost");
      trace.require(
          !(exact && receipt.settled)
              || found.equals(receipt.removed ? List.of() : List.of(receipt.name())),
          "a change was undone:",
          receipt,
          "is at",
          found);
      settle(receipt, found, kept);
      receipt.commitsAgain =
          !receipt.name().equals(receipt.names.getFirst())
              && (receipt.commitsAgain || running.contains(receipt.names.getFirst()));
      // Two histories may each have committed the same job.
      found.stream().skip(1).forEach(name -> purge(user, name));
    }
    // What is gone may be in a history that is gone, and its names say no more.
    all.removeIf(receipt -> !receipt.promised);
  }

  /** What is wrong with the copies or tags of what was promised, once the office is calm. */
  Optional<String> unprotected() {
    for (Receipt receipt : all) {
      for (long id : receipt.promised ? receipt.chunks : List.<Long>of()) {
        List<Pc> holders = office.contents.holders(id);
        if (holders.stream().filter(pc -> tagged(pc, id)).count() < 3) {
          return Optional.of(
              "%s of %s lacks three tagged copies, on %s"
                  .formatted(TrialLog.object(id), receipt, holders));
        }
      }
    }
    return Optional.empty();
  }

  static boolean tagged(Pc pc, long object) {
    return pc.disk.tags.containsKey(object);
  }

  private static Stream<String> placesOf(Receipt receipt) {
    return Stream.of("", RecoveredFolders.WHOLE, RecoveredFolders.TRASH)
        .flatMap(folder -> receipt.names.stream().map(name -> folder + name))
        .distinct();
  }

  private void requireWhole(Receipt receipt, String name, List<Long> chunks) {
    boolean whole =
        receipt.records.isEmpty()
            ? chunks.equals(receipt.chunks)
            : office.contents.records(chunks).equals(receipt.records);
    office.trace.require(whole, "promises 1 to 3:", name, "is not what was written");
  }

  /** From now on it is promised where it was found. */
  private static void settle(Receipt receipt, List<String> found, List<Long> chunks) {
    if (receipt.promised && !found.isEmpty()) {
      receipt.names.add(found.getFirst());
      receipt.chunks.clear();
      receipt.chunks.addAll(chunks);
      receipt.settled = true;
    }
  }

  private static void purge(User user, String name) {
    var remove = Remove.newBuilder().setPath(name).setRecursive(true).setPurge(true);
    user.<Reply>await(
        name + " was purged", done -> user.ask(StoreRequest.newBuilder().setRemove(remove), done));
  }

  private static Reply open(User user, String name) {
    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(name));
    return user.await(name + " was opened", done -> user.ask(open, done));
  }
}
