package org.deskfarm.core.store.leader;

import static org.deskfarm.format.Replication.COPIES;
import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;
import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.FolderSnapshots;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.NamePattern;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.Put;
import org.deskfarm.core.store.state.Salvages;
import org.deskfarm.core.store.state.SnapshotCopies;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.core.store.state.TableMending;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.SnapshotCopied;
import org.deskfarm.format.wire.StoreRecord;

/**
 * What the leader decides about a change to files before it logs it: whatever depends on who is
 * present, on the seats' memory, or on rules that a later release may change.
 */
final class Decisions {
  /** Changes that weigh no more may be decided side by side: the reserve holds many of them. */
  private static final long LIGHT_BYTES = 50_000;

  /** Leaves room for parsing them, and for the trash's list. */
  private static final int BYTES_PER_MATCH = 200;

  private final Catalogue catalogue;
  private final Members members;
  private final Locator locator;
  private final MemoryLimit memory;
  private final PutQuotas quotas;

  Decisions(
      Catalogue catalogue, Members members, Locator locator, MemoryLimit memory, PutQuotas quotas) {
    this.quotas = quotas;
    this.members = members;
    this.catalogue = catalogue;
    this.locator = locator;
    this.memory = memory;
  }

  /** Whether records that are still ahead in the log could make the decision wrong. */
  boolean needsSettledState(StoreRecord.Builder asked) {
    return switch (asked.getKindCase()) {
      case BEGIN_PUT ->
          !Spellings.isPlain(asked.getBeginPut().getPath())
              || asked.getBeginPut().getReadCount() > 0;
      case ADD_CHUNKS -> weigh(asked.getAddChunks()) > LIGHT_BYTES;
      case COMMIT_PUT -> {
        CommitPut commit = asked.getCommitPut();
        Put put = catalogue.puts.find(commit.getLease());
        yield put == null
            || !put.parts().isEmpty()
            || !Spellings.isPlain(put.path())
            || weigh(put, commit) > LIGHT_BYTES;
      }
      case MOVE -> !Spellings.isPlain(asked.getMove().getFrom() + asked.getMove().getTo());
      case RESTORE -> !Spellings.isPlain(asked.getRestore().getPath() + asked.getRestore().getTo());
      case EMPTY_TRASH -> !Spellings.isPlain(asked.getEmptyTrash().getPath());
      case SALVAGE, CHANGE_SNAPSHOT -> true;
      case REMOVE -> !meansItself(asked.getRemove().getPath());
      default -> false;
    };
  }

  /** The record to log for one that a user asked for. */
  StoreRecord.Builder decide(StoreRecord.Builder asked, Identity user) {
    if (asked.hasRefusal()) {
      // It has been emptied, so a second look would find another cause.
      return asked;
    }
    try {
      switch (asked.getKindCase()) {
        case BEGIN_PUT -> checkBegin(asked.getBeginPutBuilder(), user);
        case ADD_CHUNKS -> {
          memory.check("this put", weigh(asked.getAddChunks()));
          quotas.check(asked.getAddChunks(), user);
        }
        case COMMIT_PUT -> checkCommit(asked.getCommitPut(), user);
        case SALVAGE ->
            memory.check(
                "bringing these files back",
                Salvages.weigh(asked.getSalvage())
                    + (asked.getSalvage().getMendTables()
                        ? new TableMending(catalogue).weigh()
                        : 0));
        case KEEP_SCHEMAS ->
            memory.check(
                "these schemas", Footprint.ofMessage(asked.getKeepSchemas().getSerializedSize()));
        case REMOVE -> resolve(asked.getRemoveBuilder(), user);
        case CHANGE_RIGHTS -> respell(asked.getChangeRightsBuilder());
        case CHANGE_SNAPSHOT -> {
          if (asked.getChangeSnapshot().getRestore()) {
            asked.setSnapshotCopied(restore(asked.getChangeSnapshot(), user));
          } else {
            checkSnapshot(asked.getChangeSnapshotBuilder());
          }
        }
        case RESTORE_STEP -> {
          if (asked.getRestoreStep().hasBegin()) {
            memory.check(
                "this restore",
                asked.getRestoreStep().getBegin().getFootprint()
                    - catalogue.restoration.footprint());
          } else if (asked.getRestoreStep().hasPart()) {
            // The earlier parts are in the log too, until that is shortened.
            memory.check("this restore", asked.getRestoreStep().getFootprint());
          }
        }
        case MOVE -> respell(asked.getMoveBuilder());
        case RESTORE -> respell(asked.getRestoreBuilder());
        case EMPTY_TRASH -> respell(asked.getEmptyTrashBuilder());
        default -> {}
      }
      return asked;
    } catch (Refused refused) {
      // The record stays in every seat's memory for a while, so it keeps only what names it.
      if (asked.hasCommitPut()) {
        asked
            .getCommitPutBuilder()
            .clearFiles()
            .clearEmptyFolders()
            .clearRemoved()
            .clearKept()
            .clearReading();
      } else if (asked.hasRemove()) {
        asked.getRemoveBuilder().clearMatches();
      } else if (asked.hasAddChunks()) {
        asked.getAddChunksBuilder().clearChunks();
      } else if (asked.hasSalvage()) {
        asked.getSalvageBuilder().clear();
      }
      return asked.setRefusal(refused.toMessage());
    }
  }

  private void checkBegin(BeginPut.Builder put, Identity user) {
    put.setPath(spelling(put.getPath()));
    put.getReadMap()
        .forEach(
            (name, version) -> {
              if (!catalogue.stillOpensAs(name, version, user)) {
                throw new Refused(CHANGED, name + " has changed since it was fetched");
              }
            });
    put.clearRead();
    if (put.getCode()) {
      // The submitter has the code in hand, so its job need not depend on holders that are away.
      boolean writable = members.reconciledCount() >= COPIES;
      put.setReplace(
          writable && catalogue.puts.codeAt(Paths.tidy(put.getPath())).anyMatch(this::isScarce));
    }
    long arrived = put.getResume() ? catalogue.puts.arrivedAt(Paths.tidy(put.getPath())) : 0;
    long whole =
        Footprint.ofPut(put.getFiles(), put.getNameBytes(), put.getChunks())
            + Footprint.ofName(put.getCommitBytes())
            + Footprint.ofLog(put.getCommitBytes());
    put.clearCommitBytes();
    quotas.check(put.build(), user);
    memory.check("this put", whole - arrived * Footprint.ARRIVED_CHUNK);
  }

  private boolean isScarce(long code) {
    List<PeerRecord> present = locator.present(code).stream().map(holder -> holder.peer).toList();
    return present.size() < 2 || members.confinedToASite(present);
  }

  private SnapshotCopied restore(SnapshotChange asked, Identity user) {
    var copies = new SnapshotCopies(catalogue);
    SnapshotCopied copied = copies.decide(spelling(asked.getPath()), asked.getName(), user);
    memory.check("this restore", copies.weigh(copied));
    return copied;
  }

  private void checkSnapshot(SnapshotChange.Builder change) {
    Inode node = catalogue.names.find(change.setPath(spelling(change.getPath())).getPath());
    if (node != null
        && !change.getRemove()
        && (change.getSpare() + change.getRelease()).isEmpty()) {
      memory.check("this snapshot", FolderSnapshots.weigh(node));
    }
  }

  private void checkCommit(CommitPut commit, Identity user) {
    Put put = catalogue.puts.find(commit.getLease());
    if (put == null) {
      return;
    }
    memory.check("this put", weigh(put, commit));
    quotas.checkCommit(put, user);
    if (commit.getPart()) {
      return;
    }
    if (!spelling(put.path()).equals(put.path())) {
      throw new Refused(
          EXISTS,
          "a name in %s was made in the meantime with its accents written another way; put again"
              .formatted(put.path()));
    }
    // Absent holders' copies count, but a put must not be acknowledged on those alone.
    long stranded =
        put.chunks.stream()
            .filter(chunk -> !locator.readable(Put.id(chunk)) && !put.abandons(chunk, commit))
            .count();
    if (stranded > 0) {
      throw new Refused(
          UNAVAILABLE,
          "every holder of %d chunks of %s left during the put; put again with --resume"
              .formatted(stranded, put.path()));
    }
  }

  private static long weigh(AddChunks add) {
    return Footprint.ofPut(0, 0, add.getChunksCount()) + add.getSerializedSize();
  }

  private static long weigh(Put put, CommitPut commit) {
    return Footprint.ofMessage(commit.getSerializedSize()) + put.growthBy(commit);
  }

  private String spelling(String typed) {
    return Spellings.inUse(Paths.tidy(typed), catalogue.names);
  }

  private void respell(RightsChange.Builder change) {
    change.setPath(spelling(change.getPath()));
  }

  private void respell(Move.Builder move) {
    String from = spelling(move.getFrom());
    String to = spelling(move.getTo());
    // Moving a name to its other spelling leaves only one.
    if (to.equals(from) && !move.getToFolder()) {
      to = Paths.join(Paths.parent(to), Paths.name(Paths.tidy(move.getTo())));
    }
    move.setFrom(from).setTo(to);
    if (move.getToFolder()) {
      requireNoTwin(Paths.join(to, Paths.name(from)));
    }
  }

  private void respell(EmptyTrash.Builder empty) {
    String path = Paths.tidy(empty.getPath());
    empty
        .setPath(path)
        .clearOtherSpellings()
        .addAllOtherSpellings(Spellings.othersInTrash(path, catalogue.names.trash));
  }

  private void respell(Restore.Builder restore) {
    restore.setPath(
        Spellings.inTrash(Paths.tidy(restore.getPath()), catalogue.names.trash, String::equals));
    String to = spelling(restore.getTo().isEmpty() ? restore.getPath() : restore.getTo());
    restore.setTo(to);
    if (restore.getToFolder()) {
      requireNoTwin(Paths.join(to, Paths.name(Paths.tidy(restore.getPath()))));
    }
  }

  private void requireNoTwin(String path) {
    if (!spelling(path).equals(path)) {
      throw new Refused(EXISTS, path + " exists already");
    }
  }

  /** Any other name may stand for several, or be spelt another way. */
  private static boolean meansItself(String typed) {
    return !NamePattern.isPattern(typed) && Spellings.isPlain(typed);
  }

  private void resolve(Remove.Builder remove, Identity user) {
    remove.clearMatches();
    if (remove.hasDrop()) {
      remove.setPath(spelling(remove.getPath()));
      return;
    }
    String typed = Paths.tidyPattern(remove.getPath());
    if (catalogue.names.find(typed) != null
        || meansItself(typed)
        || catalogue.names.tableAbove(typed) != null) {
      return;
    }
    catalogue
        .names
        .selection(user)
        .matches(remove.getPath())
        .forEach(
            (path, node) ->
                remove.addMatchesBuilder().setPath(path).setCreatedMillis(node.createdMillis));
    long bytes =
        Footprint.ofMessage(remove.build().getSerializedSize())
            + (long) remove.getMatchesCount() * BYTES_PER_MATCH;
    // Removing is how memory is freed, so only the largest removals must wait for some.
    if (bytes > Footprint.RESERVED_LOG) {
      memory.check("removing " + remove.getMatchesCount() + " names at once", bytes);
    }
  }
}
