package org.deskfarm.core.store;

import static org.deskfarm.format.Replication.COPIES;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.StoreRecord;

/**
 * What the leader decides about a change to files before it logs it: whatever depends on who is
 * present, on the seats' memory, or on rules that a later release may change.
 */
final class Decisions {
  private final Catalogue catalogue;
  private final Members members;
  private final Locator locator;
  private final MemoryLimit memory;

  Decisions(Catalogue catalogue, Members members, Locator locator, MemoryLimit memory) {
    this.members = members;
    this.catalogue = catalogue;
    this.locator = locator;
    this.memory = memory;
  }

  /** The record to log for one that a user asked for. */
  StoreRecord.Builder decide(StoreRecord.Builder asked) {
    try {
      switch (asked.getKindCase()) {
        case BEGIN_PUT -> checkBegin(asked.getBeginPutBuilder());
        case ADD_CHUNKS ->
            memory.check("this put", Footprint.ofPut(0, 0, asked.getAddChunks().getChunksCount()));
        case COMMIT_PUT -> checkCommit(asked.getCommitPut());
        case REMOVE -> resolve(asked.getRemoveBuilder());
        default -> {}
      }
      return asked.setOwned(true);
    } catch (Refused refused) {
      // The record stays in every seat's memory for a while, so it keeps only what names it.
      if (asked.hasCommitPut()) {
        asked.getCommitPutBuilder().clearFiles().clearEmptyFolders();
      } else if (asked.hasAddChunks()) {
        asked.getAddChunksBuilder().clearChunks();
      }
      return asked.setRefusal(refused.toMessage());
    }
  }

  private void checkBegin(BeginPut.Builder put) {
    if (put.getCode()) {
      // The submitter has the code in hand, so its job need not depend on holders that are away.
      boolean writable = members.reconciledCount() >= COPIES;
      put.setReplace(
          writable
              && catalogue
                  .puts
                  .codeAt(Paths.tidy(put.getPath()))
                  .anyMatch(id -> locator.present(id).size() < 2));
    }
    long arrived = put.getResume() ? catalogue.puts.arrivedAt(Paths.tidy(put.getPath())) : 0;
    long whole = Footprint.ofPut(put.getFiles(), put.getNameBytes(), put.getChunks());
    memory.check("this put", whole - arrived * Footprint.ARRIVED_CHUNK);
  }

  private void checkCommit(CommitPut commit) {
    Put put = catalogue.puts.find(commit.getLease());
    if (put == null) {
      return;
    }
    long files = (long) commit.getFilesCount() + commit.getEmptyFoldersCount();
    long nameBytes =
        commit.getFilesList().stream().mapToLong(file -> Paths.name(file.getName()).length()).sum();
    long chunks = put.chunks.size();
    memory.check(
        "this put", Footprint.ofPut(files, nameBytes, chunks) - chunks * Footprint.ARRIVED_CHUNK);
    // Absent holders' copies count, but a put must not be acknowledged on those alone.
    long stranded = put.chunks.stream().filter(chunk -> !locator.readable(Put.id(chunk))).count();
    if (stranded > 0) {
      throw new Refused(
          UNAVAILABLE,
          "every holder of %d chunks of %s left during the put; put again with --resume"
              .formatted(stranded, put.path()));
    }
  }

  private static boolean isAscii(String path) {
    return path.chars().allMatch(character -> character < 128);
  }

  /** A plain name needs no decision. Any other may stand for several, or be spelt another way. */
  private void resolve(Remove.Builder remove) {
    remove.clearMatches();
    String typed = Paths.tidy(remove.getPath());
    if (catalogue.names.find(typed) != null || (!NamePattern.isPattern(typed) && isAscii(typed))) {
      return;
    }
    catalogue
        .names
        .selection()
        .matches(remove.getPath())
        .forEach(
            (path, node) ->
                remove.addMatchesBuilder().setPath(path).setCreatedMillis(node.createdMillis));
  }
}
