package org.deskfarm.core.jobs.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.format.object.ChunkKeys;
import org.deskfarm.format.schema.FilePlace;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.DeadRows;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.StageProgram;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.query.StageSources;
import org.jspecify.annotations.Nullable;

/**
 * A job's frozen input, cut into numbered splits that share no record and miss none, but for those
 * of the chunks that a query has logged as skipped. A job without input has one empty split for
 * each generator task.
 *
 * <p>A split is worked out from the catalogue's own manifest when it is asked for. This costs four
 * bytes for each file, and four for each chunk of a file whose chunks are not one split each.
 */
public final class JobInput {
  private record Place(int file, int chunk, int slice, int slices) {}

  /** A file each of whose chunks is one split, and can be read by itself. */
  private record PlainFile(int file, int from, int to, PackedManifest manifest) {}

  /** A split without its chunk, and the key of its file. */
  private record Alike(Split split, ByteString fileKey) {}

  /** Bounds the splits that a job's own wishes can add. */
  private static final int MOST_ASKED_SPLITS = 1_000_000;

  private static final int STRETCHES_PER_FILE = 4;
  private static final int MOST_STRETCHES = 8_192;
  private static final int LONG_FILE_CHUNKS = 64;

  private final FileList files;
  private final RecordKind records;
  private final long sliceBytes;
  private final long wholeFileBytes;
  private final Map<String, Integer> mapsByFile;
  private final List<String> snapshots;
  private final int generators;
  private final MatchingSlices matching;

  /** Of a query's stage: each map fragment's first file, and then the number of files. */
  private final int[] fragmentStarts;

  /** Each file's first split, and then the number of splits. */
  private final Starts fileStarts;

  /** The same for the chunks of each uneven file, counted from the file's first split. */
  private final Int2ObjectMap<Starts> chunkStarts = new Int2ObjectOpenHashMap<>();

  private long exactCount;

  /** Most callers ask of one split several times, or of the next. */
  private int lastFile;

  /**
   * By stretch of splits, the plain file that was last found there. A map's splits lie all over the
   * input, and each is asked about several times as it is dealt. Unchecked, so for hints alone.
   */
  private final @Nullable PlainFile[] plainFiles;

  private final int stretchBits;

  /** By their first objects, once that has been asked for. */
  private @Nullable NavigableMap<Long, PlainFile> longFiles;

  /** By stretch of splits, the file that was last found there. */
  private final int[] likelyFiles;

  /** By file, what all the splits of a long one have in common, if each reads only its chunk. */
  private final Int2ObjectMap<Alike> alike = new Int2ObjectOpenHashMap<>();

  /** A chunk is cut into slices of about {@code sliceBytes}. */
  public JobInput(FileList stored, SubmitJob spec, long sliceBytes) {
    files = stored.asReadBy(spec.getProgram());
    this.sliceBytes =
        spec.getLargestSplitBytes() > 0
            ? Math.max(spec.getLargestSplitBytes(), files.bytes() / MOST_ASKED_SPLITS)
            : sliceBytes;
    mapsByFile = spec.getMapsByFileMap();
    matching = new MatchingSlices(spec);
    snapshots = spec.getSnapshotsList();
    records = spec.getProgram().getRecords();
    wholeFileBytes = spec.getWholeFileBytes();
    generators = spec.getInputsCount() == 0 ? spec.getMaps() : 0;
    fragmentStarts =
        Stream.concat(
                spec.getProgram().getStage().getFirstFilesList().stream(), Stream.of(files.count()))
            .mapToInt(Integer::intValue)
            .toArray();
    fileStarts = new Starts(files.count());
    var skipped = new SkippedInput(files, fragmentStarts, spec.getSkippedList());
    for (int file = 0; file < files.count(); file++) {
      BitSet unread = skipped.next();
      long splits = hasRows(file, spec.getProgram().getStage()) ? cut(file, unread) : 0;
      fileStarts.set(file + 1, fileStarts.get(file) + (int) splits);
      exactCount += splits;
    }
    likelyFiles = new int[Math.clamp((long) STRETCHES_PER_FILE * files.count(), 1, MOST_STRETCHES)];
    stretchBits = Long.SIZE - Long.numberOfLeadingZeros(exactCount / likelyFiles.length / 4);
    plainFiles = new PlainFile[(int) (exactCount >> stretchBits) + 1];
  }

  private boolean hasRows(int file, StageProgram stage) {
    PackedManifest manifest = files.manifest(file);
    if (manifest.inTable() == TableFile.KindCase.KIND_NOT_SET) {
      return true;
    }
    SqlSource source =
        stage.getFirstFilesCount() == 0
            ? SqlSource.getDefaultInstance()
            : StageSources.shared(stage.getSql().getMaps(runOf(file, fragmentStarts)))
                .orElseThrow();
    return StageSpecs.hasRows(
        source.hasTable() ? stage.getTables(source.getTable()) : QueryTable.getDefaultInstance(),
        source,
        manifest);
  }

  public FileList files() {
    return files;
  }

  public long sliceBytes() {
    return sliceBytes;
  }

  public int generators() {
    return generators;
  }

  public int count() {
    return generators + fileStarts.get(files.count());
  }

  /** Right even for a plan with more splits than can be numbered, which must be refused. */
  public long exactCount() {
    return generators + exactCount;
  }

  /** Its place among the files. */
  int file(int split) {
    if (files.count() == 0 || !fileStarts.covers(lastFile, split)) {
      int stretch =
          (int)
              Math.min(
                  likelyFiles.length - 1L,
                  (long) split * likelyFiles.length / Math.max(1, exactCount));
      if (files.count() == 0 || !fileStarts.covers(likelyFiles[stretch], split)) {
        likelyFiles[stretch] = fileStarts.runOf(split);
      }
      lastFile = likelyFiles[stretch];
    }
    return lastFile;
  }

  private @Nullable PlainFile plainFile(int split) {
    PlainFile known = generators > 0 ? null : plainFiles[split >> stretchBits];
    if (generators > 0 || (known != null && split >= known.from && split < known.to)) {
      return known;
    }
    int file = file(split);
    if (!selfContained(split) || chunkStarts.containsKey(file)) {
      return null;
    }
    known =
        new PlainFile(file, fileStarts.get(file), fileStarts.get(file + 1), files.manifest(file));
    plainFiles[split >> stretchBits] = known;
    return known;
  }

  /** Those of a map's splits that lie in one file, by their places in its list. */
  record Stretch(int file, int from, int to) {}

  /** For a job's figures. A kept base is a map of millions of splits, in far fewer files. */
  List<Stretch> byFile(TaskName map) {
    List<Stretch> stretches = new ArrayList<>();
    for (int from = 0, to = 1, count = map.getSplitsCount(); from < count; from = to++) {
      PlainFile plain = plainFile(map.getSplits(from));
      int file = plain == null ? file(map.getSplits(from)) : plain.file;
      int end = plain == null ? fileStarts.get(file + 1) : plain.to;
      while (to < count && map.getSplits(to) < end) {
        to++;
      }
      stretches.add(new Stretch(file, from, to));
    }
    return stretches;
  }

  long bytes(TaskName map) {
    long bytes = 0;
    for (Stretch each : generators > 0 ? List.<Stretch>of() : byFile(map)) {
      PlainFile plain = plainFile(map.getSplits(each.from));
      int splits = plain == null ? fileStarts.length(each.file) : plain.to - plain.from;
      if (each.to - each.from == splits) {
        bytes += files.manifest(each.file).size();
        continue;
      }
      for (int i = each.from; i < each.to; i++) {
        bytes += likelyBytes(map.getSplits(i));
      }
    }
    return bytes;
  }

  /** Past the last file, the number of splits. */
  public int firstSplit(int file) {
    return fileStarts.get(file);
  }

  public String path(int split) {
    return generators > 0 ? "" : files.path(file(split));
  }

  public long bytes(int split) {
    return generators > 0 ? 0 : bytes(place(split));
  }

  /** As {@link #bytes}, but unchecked, and so only for figures and for choosing what runs where. */
  public long likelyBytes(int split) {
    PlainFile plain = plainFile(split);
    return plain == null ? bytes(split) : plain.manifest.likelyLength(split - plain.from);
  }

  /** The same for {@link #object}. */
  public long likelyObject(int split) {
    PlainFile plain = plainFile(split);
    return plain == null ? object(split) : plain.manifest.likelyObject(split - plain.from);
  }

  /** The same for whether that is all that it reads. */
  public boolean likelyReadsOneObject(int split) {
    return (plainFile(split) != null || selfContained(split)) && vector(split) == 0;
  }

  /**
   * The split that reads an object, or -1. It knows only those of long files whose objects' ids
   * follow each other, as those of one put do.
   */
  public int likelySplitOf(long object) {
    if (longFiles == null) {
      longFiles = new TreeMap<>();
      for (int file = 0; file < files.count(); file++) {
        PlainFile plain =
            fileStarts.length(file) < LONG_FILE_CHUNKS ? null : plainFile(fileStarts.get(file));
        if (plain != null) {
          longFiles.put(plain.manifest.likelyObject(0), plain);
        }
      }
    }
    var file = longFiles.floorEntry(object);
    long chunk = file == null ? -1 : object - file.getKey();
    return file != null
            && chunk < file.getValue().to - file.getValue().from
            && file.getValue().manifest.likelyObject((int) chunk) == object
        ? file.getValue().from + (int) chunk
        : -1;
  }

  private long bytes(Place place) {
    PackedManifest file = files.manifest(place.file);
    if (file.hasTail() && !whole(file)) {
      return unnamed(place).getChunksList().stream().mapToLong(Chunk::getLength).sum()
          / place.slices;
    }
    return (whole(file) ? file.size() : file.length(place.chunk)) / place.slices;
  }

  /**
   * The object of the split's own chunk. Much quicker than {@link #chunks}. It is 0 for a
   * generator's or an empty file's, which has no chunk.
   */
  public long object(int split) {
    if (generators > 0) {
      return 0;
    }
    Place place = place(split);
    PackedManifest file = files.manifest(place.file);
    return file.chunkCount() == 0 ? 0 : file.object(place.chunk);
  }

  /** Every chunk that a map of this split reads, its own first. */
  public List<Chunk> chunks(int split) {
    return generators > 0 ? List.of() : Splits.read(unnamed(place(split)).build()).toList();
  }

  /** For the leader alone: a task gets only its chunks' keys. */
  public ByteString fileKey(int split, long object) {
    return Stream.of(files.deadRows().fileKey(object), matching.fileKey(object))
        .filter(Objects::nonNull)
        .findAny()
        .orElseGet(() -> files.manifest(file(split)).head().getKey());
  }

  /** The object with the dead rows of the split's file, or 0. */
  public long vector(int split) {
    return files.deadRows().isEmpty() ? 0 : files.vectorObject(file(split));
  }

  /** If so, {@link #chunks} has only the split's own, and any {@link #vector}. */
  public boolean selfContained(int split) {
    if (generators > 0 || !matching.isEmpty()) {
      return false;
    }
    PackedManifest file = files.manifest(file(split));
    return file.selfContainedChunks() && !whole(file);
  }

  /** As a task gets it: with its chunks' keys, and not its file's. */
  Split handOut(int split) {
    Place place = place(split);
    Alike common = alike.get(place.file);
    PackedManifest file = files.manifest(place.file);
    if (common == null) {
      Split whole = describe(place);
      Split handed = ChunkKeys.handOut(whole);
      if (file.chunkCount() >= LONG_FILE_CHUNKS && selfContained(split)) {
        alike.put(place.file, new Alike(handed.toBuilder().clearChunks().build(), whole.getKey()));
      }
      return handed;
    }
    return common.split.toBuilder()
        .addChunks(ChunkKeys.withKey(file.chunk(place.chunk), common.fileKey))
        .setEndsFile(place.chunk == file.chunkCount() - 1)
        .setSlice(place.slice)
        .setSlices(place.slices)
        .build();
  }

  private Split describe(Place place) {
    String path = files.path(place.file);
    return unnamed(place)
        .setPath(path)
        .setSnapshotDepth(FilePlace.snapshotDepth(path, snapshots))
        .setFragment(runOf(place.file, fragmentStarts))
        .build();
  }

  private Split.Builder unnamed(Place place) {
    PackedManifest file = files.manifest(place.file);
    Manifest.Builder head = file.head().setIndivisible(whole(file));
    DeadRows dead = files.deadRows(place.file);
    if (dead != null) {
      head.setDeadRows(dead);
    }
    Split.Builder split = Splits.of(head.build(), file.chunks(), place.chunk, records);
    if (!matching.isEmpty() && split.getChunksCount() > 0) {
      matching.addTo(split, runOf(place.file, fragmentStarts), place.chunk);
    }
    return split.setSlice(place.slice).setSlices(place.slices);
  }

  /** Returns how many splits the file has. */
  private long cut(int index, BitSet skipped) {
    PackedManifest file = files.manifest(index);
    if (!skipped.isEmpty() && skipped.cardinality() == file.chunkCount()) {
      return 0;
    } else if (whole(file)) {
      return mapsByFile.isEmpty() ? 1 : askedSlices(index);
    }
    if (skipped.isEmpty()
        && file.recordStartsInEveryChunk(records)
        && slices(file.longestChunk()) == 1) {
      return file.chunkCount();
    }
    var starts = new Starts(file.chunkCount());
    long splits = 0;
    for (int i = 0; i < file.chunkCount(); i++) {
      Chunk chunk = file.chunk(i);
      boolean startsRecord = Splits.firstRecord(chunk, records) >= 0;
      splits += startsRecord && !skipped.get(i) ? slices(chunk.getLength()) : 0;
      starts.set(i + 1, (int) splits);
    }
    chunkStarts.put(index, starts);
    return splits;
  }

  /** Each such slice is given the whole file, and takes its own lines from it. */
  private int askedSlices(int file) {
    int asked = mapsByFile.getOrDefault(files.path(file), 1);
    return Math.max(1, Math.min(asked, MOST_ASKED_SPLITS - fileStarts.get(file)));
  }

  private Place place(int split) {
    return place(file(split), split);
  }

  private Place place(int file, int split) {
    int inFile = split - fileStarts.get(file);
    if (!mapsByFile.isEmpty() && whole(files.manifest(file))) {
      return new Place(file, 0, inFile, fileStarts.length(file));
    }
    Starts starts = chunkStarts.get(file);
    if (starts == null) {
      return new Place(file, inFile, 0, 1);
    }
    int chunk = starts.runOf(inFile);
    return new Place(file, chunk, inFile - starts.get(chunk), starts.length(chunk));
  }

  private boolean whole(PackedManifest file) {
    return file.indivisible() || file.size() <= wholeFileBytes;
  }

  private int slices(int chunkLength) {
    return (int) Math.max(1, Math.round((double) chunkLength / sliceBytes));
  }

  /** The last run that starts at or before a position. Empty runs make equal starts. */
  public static int runOf(int position, int[] starts) {
    int low = 0;
    int high = starts.length - 1;
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (starts[middle] <= position) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
