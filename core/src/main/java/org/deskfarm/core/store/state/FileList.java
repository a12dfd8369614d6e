package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.ChosenFiles;
import org.deskfarm.format.wire.DeadRows;
import org.deskfarm.format.wire.FolderFiles;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TableFile;
import org.jspecify.annotations.Nullable;

/**
 * Files under the paths that they had at one moment. It shares the tree's names and manifests, so a
 * file costs it two references, however many chunks the file has.
 */
public final class FileList {
  private static final long FNV_PRIME = 0x100000001b3L;

  /** While a list is made: its arrays are there twice as they grow, and again as it is built. */
  private static final long GROWING_FILE_BYTES = 28;

  private static final long GROWING_RUN_BYTES = 120;

  private final String[] names;
  private final Inode[] files;

  /** Neighbours in one folder make a run. These are each run's folder, and its first file. */
  private final String[] folders;

  private final int[] runStarts;

  private final boolean unpacked;

  private @Nullable DeadRowIndex deadRows;
  private @Nullable Boolean clustered;

  private FileList(FileList stored) {
    names = stored.names;
    files = stored.files;
    folders = stored.folders;
    runStarts = stored.runStarts;
    unpacked = true;
  }

  private FileList(Builder builder) {
    unpacked = false;
    names = builder.names.toArray(new String[0]);
    files = builder.files.toArray(new Inode[0]);
    folders = builder.folders.toArray(new String[0]);
    runStarts = builder.runStarts.toIntArray();
  }

  /** One file that is in no folder. Its name is only for people. */
  public static FileList nameless(String name, Manifest manifest) {
    var one = new Builder();
    one.add(Paths.ROOT, "(" + name + ")", Inode.file(Inode.SHARED, 0, manifest));
    return one.build();
  }

  /** A file may be in several of them. */
  public static FileList concat(List<FileList> lists) {
    var all = new Builder();
    lists.forEach(list -> list.addTo(all, _ -> true));
    return all.build();
  }

  public int count() {
    return files.length;
  }

  public String path(int file) {
    return Paths.join(folderOf(file), names[file]);
  }

  private String folderOf(int file) {
    int found = Arrays.binarySearch(runStarts, file);
    return folders[found >= 0 ? found : -found - 2];
  }

  public DeadRowIndex deadRows() {
    if (deadRows == null) {
      deadRows = new DeadRowIndex(this);
    }
    return deadRows;
  }

  /** Null unless the file is a table's part that has any. */
  public @Nullable DeadRows deadRows(int file) {
    return deadRows().isEmpty() ? null : deadRows().of(folderOf(file), names[file], manifest(file));
  }

  /** The digest of those, or 0. */
  public long deadDigest(int file) {
    DeadRows dead = deadRows(file);
    return dead == null ? 0 : dead.getDigest();
  }

  /** The object that has the vector of those, or 0. */
  public long vectorObject(int file) {
    return deadRows().isEmpty()
        ? 0
        : deadRows().objectOf(folderOf(file), names[file], manifest(file));
  }

  /** Whether most of its bytes are in parts of clustered tables. */
  public boolean isClustered() {
    if (clustered == null) {
      long inParts =
          Arrays.stream(files)
              .map(Inode::packed)
              .filter(file -> file.inTable() == TableFile.KindCase.PART)
              .filter(part -> part.head().getTable().getPart().hasKey())
              .mapToLong(PackedManifest::size)
              .sum();
      clustered = inParts > 0 && inParts > bytes() / 2;
    }
    return clustered;
  }

  /** The path of a declared table that it has, if it has any. */
  public Optional<String> anyTable() {
    return IntStream.range(0, count())
        .filter(file -> manifest(file).inTable() == TableFile.KindCase.HEAD)
        .mapToObj(this::folderOf)
        .findFirst();
  }

  public PackedManifest manifest(int file) {
    PackedManifest own = files[file].packed();
    PackedManifest text = unpacked ? own.unpacked() : null;
    return text != null ? text : own;
  }

  /**
   * With the unpacked copies of compressed files, for a Java job. A script may count on getting
   * such a file whole, as it would from Hadoop.
   */
  public FileList asReadBy(Program program) {
    return program.hasJava() || program.hasSurvey() || program.hasQuery() || program.hasStage()
        ? new FileList(this)
        : this;
  }

  /** When its put, or the job that wrote it, committed. */
  public long createdMillis(int file) {
    return files[file].createdMillis;
  }

  public long bytes() {
    return IntStream.range(0, count()).mapToLong(file -> manifest(file).size()).sum();
  }

  public long chunks() {
    return IntStream.range(0, count()).mapToLong(file -> manifest(file).chunkCount()).sum();
  }

  /** The {@link PackedManifest#start} of each that isn't empty. */
  public LongStream starts() {
    return Arrays.stream(files)
        .map(Inode::packed)
        .filter(file -> file.chunkCount() > 0)
        .mapToLong(PackedManifest::start);
  }

  public FileList withoutEmptyFiles() {
    return only(file -> manifest(file).chunkCount() > 0);
  }

  public FileList only(IntPredicate wanted) {
    var kept = new Builder();
    addTo(kept, wanted);
    return kept.build();
  }

  private void addTo(Builder list, IntPredicate wanted) {
    for (int run = 0; run < runs(); run++) {
      for (int file = start(run); file < start(run + 1); file++) {
        if (wanted.test(file)) {
          list.add(folders[run], names[file], files[file]);
        }
      }
    }
  }

  /** The files by their ids, for the log. {@link #find} is the inverse. */
  public ChosenFiles ids() {
    var chosen = ChosenFiles.newBuilder();
    for (int run = 0; run < runs(); run++) {
      var folder = FolderFiles.newBuilder().setFolder(folders[run]).setFirst(names[start(run)]);
      for (int file = start(run); file < start(run + 1); file++) {
        folder.addIds(id(names[file], files[file]));
      }
      chosen.addFolders(folder);
    }
    return chosen.build();
  }

  /** The files with these ids, or null unless each still has its path. */
  static @Nullable FileList find(
      ChosenFiles chosen, Function<String, NavigableMap<String, Inode>> folders) {
    var files = new Builder();
    for (FolderFiles run : chosen.getFoldersList()) {
      var children =
          folders.apply(run.getFolder()).tailMap(run.getFirst(), true).entrySet().iterator();
      for (int found = 0; found < run.getIdsCount(); ) {
        if (!children.hasNext()) {
          return null;
        }
        Map.Entry<String, Inode> child = children.next();
        Inode node = child.getValue();
        if (!node.isFolder() && id(child.getKey(), node) == run.getIds(found)) {
          files.add(run.getFolder(), child.getKey(), node);
          found++;
        }
      }
    }
    return files.build();
  }

  /**
   * Tells a file from any other that its folder has ever had, since objects' ids are not reused.
   */
  private static long id(String name, Inode file) {
    PackedManifest manifest = file.packed();
    long id = ObjectIds.hash(manifest.chunkCount() == 0 ? file.createdMillis : manifest.start());
    for (int i = 0; i < name.length(); i++) {
      id = (id ^ name.charAt(i)) * FNV_PRIME;
    }
    return id;
  }

  int runs() {
    return folders.length;
  }

  String folder(int run) {
    return folders[run];
  }

  /** The first file of a run; past the last run, the number of files. */
  int start(int run) {
    return run < runStarts.length ? runStarts[run] : files.length;
  }

  String name(int file) {
    return names[file];
  }

  Inode node(int file) {
    return files[file];
  }

  static final class Builder {
    private final ObjectArrayList<String> names = new ObjectArrayList<>();
    private final ObjectArrayList<Inode> files = new ObjectArrayList<>();
    private final ObjectArrayList<String> folders = new ObjectArrayList<>();
    private final IntArrayList runStarts = new IntArrayList();

    void add(String folder, String name, Inode file) {
      WorkBudget.spend(4);
      WorkBudget.fit(files.size() * GROWING_FILE_BYTES + folders.size() * GROWING_RUN_BYTES);
      if (folders.isEmpty() || !folders.top().equals(folder)) {
        folders.add(folder);
        runStarts.add(files.size());
      }
      names.add(name);
      files.add(file);
    }

    FileList build() {
      return new FileList(this);
    }
  }
}
