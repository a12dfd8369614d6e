package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ChosenFiles;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Reservation;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.TableWrite;
import org.deskfarm.format.wire.VersionRead;
import org.jspecify.annotations.Nullable;

/**
 * What the jobs' records do to the catalogue while they are applied. A method that throws {@link
 * Refused} has changed nothing.
 */
public interface JobStorage {

  /** For the leader: what names and patterns mean to this user now. Changes nothing. */
  Selection selection(Identity user);

  /** For the leader: whether this user may know of a tidy path, which need not exist. */
  boolean shows(String path, Identity user);

  /** The files that the leader chose, or null unless each still has its path. */
  @Nullable FileList find(ChosenFiles chosen);

  /** For the leader: whether a name or pattern still has this {@link OpenedVersion}. */
  boolean stillOpensAs(String typed, long version, Identity user);

  /** For the leader: the snapshots that have this version, and that the user may read. */
  List<String> snapshotsWith(VersionRead version, Identity user);

  boolean exists(String path);

  /** Of a name or a pattern as it was typed. */
  boolean isInSnapshot(String typed);

  /** Whether a job has reserved just this name. */
  boolean isReserved(String path);

  /** Whether a chunk of what is at this path has no copy, present or away, and can't be rebuilt. */
  boolean hasLostChunks(String path);

  /** For the leader: a tidy path, with its accents as the names that are in use have them. */
  String spelling(String path);

  /** Keeps these files for a job, whatever becomes of their names, until {@link #releaseInput}. */
  void freezeInput(long job, FileList files);

  FileList input(long job);

  /** The numbers under which files are frozen, and have not been released. */
  Stream<Long> frozenInputs();

  /** An idle job's input is kept, but repair and the PCs' habits don't count it as being read. */
  void setInputIdle(long job, boolean idle);

  void releaseInput(long job);

  /** The manifest of a file of job code. */
  Manifest code(String path);

  /** Keeps an existing object for a job that reads it, until a matching {@link #unpin}. */
  void pin(long object);

  void unpin(long object);

  /** Gives up the hold that {@link #add} took. An object that nothing keeps is garbage. */
  void release(long object);

  /** The same for many objects, over the next records if they are too many for this one. */
  void releaseSoon(LongList objects);

  /**
   * For the leader: refuses unless the user's job may write to this tidy path, and says whose the
   * output would be. Only a job's output may be replaced. Changes nothing.
   */
  default Reservation planOutput(String path, Identity user, boolean replace) {
    return planOutput(path, user, replace, TableWrite.NO_TABLE);
  }

  Reservation planOutput(String path, Identity user, boolean replace, TableWrite write);

  TableCommits tables();

  /** Whether a job has reserved a name of this user's, or one in a folder of theirs. */
  boolean standsInWayOf(long job, Identity user);

  /** For the reports of erasures. */
  void findReadersWith(TableReads.Readers readers);

  /**
   * For the leader: the rights that {@link #planOutput} asks for, of a name that may be reserved.
   */
  void checkMayWrite(String path, Identity user);

  /**
   * For the leader: who may read the files with these {@linkplain PackedManifest#start starts},
   * wherever they are now. Refuses if one is gone, or if the user may not.
   */
  List<PrincipalSet> readersOf(LongStream starts, Identity user);

  /** Keeps everyone else from creating this name, or any above or below it. */
  void reserve(Reservation reservation, Identity user);

  /** Keeps the output that is reserved here from all who could not read the job's inputs. */
  void limitOutput(String path, Identity submitter, List<PrincipalSet> inputReaders);

  /** Refuses a writer's replacement that the owner of the output could not read. */
  void checkOutputKeepsOwner(String path, Identity submitter, List<PrincipalSet> inputReaders);

  /** Whether this job's output is at this path, with the files that the job gave it. */
  boolean holdsOutput(String path, long job);

  /** The job whose output the folder at this tidy path is, or began as; 0 if none is known. */
  long writerOf(String path);

  /** The jobs whose outputs are in the tree or the trash. Walks both. */
  LongSet storedOutputs();

  /** Changes whenever a file at or under this tidy path is added, removed or replaced. */
  long version(String path);

  /** The store's clock, on which things expire. */
  long elapsedMillis();

  void unreserve(String path);

  KeptStates states();

  void includeInBackups(EndedJobs jobs);

  int openLease();

  /** Objects that were written under the lease but never added become garbage. */
  void closeLease(int lease);

  /** The same, but for these attempts' objects. Returns whether any attempt is left to it. */
  boolean narrowLease(int lease, List<Long> attempts);

  /** Whether an object of this id could still be added. */
  boolean leaseAdmits(long object);

  /** Whether its lease admits it, and the object has three copies on distinct disks, none lost. */
  boolean acceptable(StoredObject object);

  /** Enters an acceptable object, with one hold. */
  void add(StoredObject object, Purpose purpose);

  /** How many copies the object has that aren't lost. */
  int copies(long object);

  /**
   * Turns a reservation into a folder of these files, whose paths are relative to it. What was
   * there goes to the trash. The files take their own holds on their objects. Never refused.
   */
  void publish(String path, String owner, List<NamedFile> files, Preparation preparation);

  /** For the leader: what {@link #publish} would name. Changes nothing. */
  CommitDraft draft(String path, String owner, List<NamedFile> files, Preparation preparation);

  /** An empty one, for a reservation that alters no table. */
  OutputTree newOutput(String path);

  void publish(String path, String owner, OutputTree files, Preparation preparation);

  CommitDraft draft(String path, String owner, OutputTree files, Preparation preparation);

  /**
   * The jobs that a snapshot of 0.3.0 has as committed, though clients were told that they failed.
   */
  List<Long> failedAfterCommit();

  /**
   * The listener hears of files that have gone for good.
   *
   * @param inUse whether the trash is to keep an old version of an output, though it has later ones
   */
  void onPurged(Consumer<GoneFiles> listener, Predicate<GoneFiles> inUse);
}
