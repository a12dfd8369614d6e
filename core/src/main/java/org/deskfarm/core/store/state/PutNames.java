package org.deskfarm.core.store.state;

import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.PutFile;

/**
 * Counts what the names of a put will add to the tree, the folders on the way included. It is exact
 * if each folder's names come together, and otherwise too high.
 */
public final class PutNames {
  private long nodes;
  private long bytes;
  private long wholeBytes;
  private String last = "";

  /** Takes a name relative to the put's path, and the size of how its file is to be read. */
  public void add(String name, int readingBytes) {
    int known = 0;
    for (int at = 0; at < name.length(); at++) {
      if (name.charAt(at) == '/') {
        if (last.regionMatches(known, name, known, at + 1 - known)) {
          known = at + 1;
        } else {
          nodes++;
        }
      }
    }
    nodes++;
    bytes += name.length() - known + readingBytes;
    wholeBytes += name.length();
    last = name;
  }

  public void add(CommitPut names) {
    for (PutFile file : names.getFilesList()) {
      int schemaBytes = file.getColumns().size() + file.getSummary().getSerializedSize();
      add(file.getName(), Put.reading(file, names).getSerializedSize() + schemaBytes);
    }
    names.getEmptyFoldersList().forEach(folder -> add(folder, 0));
  }

  /** The counts, as a put states them when it begins. */
  public BeginPut.Builder expectation() {
    return BeginPut.newBuilder().setFiles(nodes).setNameBytes(bytes).setCommitBytes(wholeBytes);
  }

  long footprint(long chunks) {
    return Footprint.ofPut(nodes, bytes, chunks);
  }

  PutNames copy() {
    var copy = new PutNames();
    copy.nodes = nodes;
    copy.bytes = bytes;
    copy.wholeBytes = wholeBytes;
    copy.last = last;
    return copy;
  }
}
