package org.deskfarm.core.store;

import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.StoredObject;

/**
 * What the jobs' records do to the catalogue while they are applied. A method that throws {@link
 * Refused} has changed nothing.
 */
public interface JobStorage {
  /**
   * The files at and under these paths, each once, in name order. Below a named folder, names that
   * start with "_" or "." are skipped.
   */
  List<NamedFile> inputFiles(List<String> paths);

  /** The manifest of a file of job code. */
  Manifest code(String path);

  /** Keeps an existing object for a job that reads it, until a matching {@link #unpin}. */
  void pin(long object);

  void unpin(long object);

  /** Gives up the hold that {@link #add} took. An object that nothing keeps is garbage. */
  void release(long object);

  /** Keeps everyone else from creating this name, or any above or below it; returns it tidied. */
  String reserve(String path, Identity user, boolean replace);

  void unreserve(String path);

  int openLease();

  /** Objects that were written under the lease but never added become garbage. */
  void closeLease(int lease);

  /** Whether the lease is open, and the object has three copies on distinct disks, none lost. */
  boolean acceptable(StoredObject object);

  /** Enters an acceptable object, with one hold. */
  void add(StoredObject object, Purpose purpose);

  /** How many copies the object has that aren't lost. */
  int copies(long object);

  /**
   * Turns a reservation into a folder of these files, whose paths are relative to it. What was
   * there goes to the trash. The files take their own holds on their objects. Never refused.
   */
  void publish(String path, String owner, List<NamedFile> files);
}
