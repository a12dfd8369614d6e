package org.deskfarm.core.store.state;

import org.deskfarm.format.wire.Sharing;
import org.jspecify.annotations.Nullable;

/**
 * About how many bytes of a seat's heap each thing in the catalogue takes. A seat keeps its last
 * snapshot while it writes the next, so what a snapshot copies counts twice more.
 * journal/job-input.md says where the figures come from. Only the leader's refusals depend on them.
 */
public final class Footprint {
  /** The peer itself, the sessions, the usual log, and room to collect in. */
  static final long RESERVE = 150_000_000;

  /** So much of the log is part of the reserve. */
  public static final long RESERVED_LOG = 16_000_000;

  /** With the copy of its page that a snapshot may come to have to itself. */
  private static final int ROW = 26;

  /** In its holders' lists and its parity group, besides its row. */
  private static final int LISTING = 14;

  static final int OBJECT = ROW + LISTING;

  /** Its session, its connection and its attempts, on the leader. */
  static final int PEER = 12_000;

  /** A chunk of an unfinished put, which is a parsed message until the commit. */
  public static final int ARRIVED_CHUNK = 300;

  /** What a put, a move or a job has named carries this too. */
  static final int NAMING = 100;

  /** A name in a folder's snapshot, whose file is counted elsewhere. */
  static final int SHARED_FILE = 120;

  private static final int NODE = 260;
  private static final int USUAL_MANIFEST_HEAD = 40;
  private static final int USUAL_CHUNK = 40;

  private static final int JOB = 500_000;
  private static final int JOB_PER_FILE = 20;
  private static final int JOB_PER_FOLDER = 200;

  private Footprint() {}

  static long ofNode(@Nullable PackedManifest manifest) {
    return NODE + (manifest == null ? 0 : ofManifest(manifest));
  }

  static long ofTable(ObjectTable table) {
    return (long) table.rows() * ROW + (long) table.count() * LISTING;
  }

  /** Its names are short, and each is an object or two. */
  static long ofSharing(Sharing sharing) {
    return sharing.getSerializedSize() == 0 ? 0 : NODE + 12L * sharing.getSerializedSize();
  }

  /** It is there once more while a snapshot is written, and parsed while a job is admitted. */
  static long ofKeptState(long bytes) {
    return 4 * bytes;
  }

  /** A message of this serialised size, which is kept parsed. */
  public static long ofMessage(long bytes) {
    return 4 * bytes;
  }

  /** The entries that a seat has in its log. They are there twice while it starts. */
  public static long ofLog(long bytes) {
    return 2 * Math.max(0, bytes - RESERVED_LOG);
  }

  public static long ofName(long length) {
    return 3 * length;
  }

  /**
   * The most that a put adds, which is at its commit, when its chunks are there in both forms.
   * Small files share objects, and a large one has as much parity as data.
   */
  public static long ofPut(long files, long nameBytes, long chunksToCome) {
    long objects = 2 * Math.max(0, chunksToCome - files);
    return files * NODE
        + ofName(nameBytes)
        + ofManifest(files * USUAL_MANIFEST_HEAD + chunksToCome * USUAL_CHUNK, chunksToCome)
        + objects * OBJECT
        + chunksToCome * ARRIVED_CHUNK;
  }

  /** One more serialised copy of names that take so much. */
  public static long ofBackup(long names) {
    return names / 3;
  }

  /** With as much parity as data, and the backup's parts beside what is made of them. */
  public static long ofRestore(long names, long objects, long partBytes) {
    return names + 2 * objects * OBJECT + partBytes;
  }

  /** While it waits. */
  public static long ofJob(FileList input) {
    return JOB + (long) input.count() * JOB_PER_FILE + (long) input.runs() * JOB_PER_FOLDER;
  }

  /** What a job adds by taking so much once it has begun. A little is part of what any takes. */
  public static long ofWork(long bytes) {
    return Math.max(0, bytes - JOB);
  }

  /** Files of one chunk, each with this much about how it is to be read. */
  public static long ofFiles(long count, long readingBytes) {
    return count * (NODE + ofManifest(USUAL_MANIFEST_HEAD + USUAL_CHUNK + readingBytes, 1));
  }

  private static long ofManifest(long bytes, long chunks) {
    return 3 * bytes + Integer.BYTES * chunks;
  }

  /** A snapshot shares a large one. */
  private static long ofManifest(PackedManifest manifest) {
    return manifest.weight() < Snapshot.SHARED_BYTES
        ? ofManifest(manifest.weight(), manifest.chunkCount())
        : 2L * NODE + manifest.weight() * 9L / 8;
  }
}
