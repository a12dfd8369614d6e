package org.deskfarm.client.put;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.PutFile;

/** Cuts a put's commit into requests that are small enough for every seat to be sent at once. */
final class CommitParts {
  static final int PART_BYTES = 500_000;

  private final CommitPut common;
  private final List<CommitPut> parts = new ArrayList<>();
  private CommitPut.Builder part;
  private int bytes;

  private CommitParts(CommitPut common) {
    this.common = common;
    part = common.toBuilder();
  }

  /** The last one commits. */
  static List<CommitPut> of(CommitPut whole) {
    List<PutFile> files = whole.getFilesList();
    CommitPut.Builder common = CommitPut.newBuilder().setLease(whole.getLease());
    if (files.size() > 1 && files.stream().allMatch(PutFile::hasReading)) {
      common.setReading(files.getFirst().getReading());
    }
    var cut = new CommitParts(common.build());
    for (PutFile file : files) {
      boolean usual = common.hasReading() && file.getReading().equals(common.getReading());
      PutFile named = usual ? file.toBuilder().clearReading().build() : file;
      cut.withRoomFor(named.getSerializedSize()).addFiles(named);
    }
    for (String folder : whole.getEmptyFoldersList()) {
      cut.withRoomFor(folder.length()).addEmptyFolders(folder);
    }
    whole
        .getRemovedList()
        .forEach(file -> cut.withRoomFor(file.getSerializedSize()).addRemoved(file));
    whole.getKeptList().forEach(file -> cut.withRoomFor(file.getSerializedSize()).addKept(file));
    whole.getDaysList().forEach(day -> cut.withRoomFor(day.getSerializedSize()).addDays(day));
    cut.parts.add(cut.part.build());
    return cut.parts;
  }

  private CommitPut.Builder withRoomFor(int more) {
    if (bytes > 0 && bytes + more > PART_BYTES) {
      parts.add(part.setPart(true).build());
      part = common.toBuilder().setEarlierParts(parts.size());
      bytes = 0;
    }
    bytes += more;
    return part;
  }
}
