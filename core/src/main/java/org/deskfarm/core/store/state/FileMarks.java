package org.deskfarm.core.store.state;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ShippedFile;

/**
 * Remembers some files in four bytes each, whatever they are later called. It may take another file
 * for one of them, but never misses one.
 */
public final class FileMarks {
  public static final FileMarks NONE = new FileMarks(IntStream.empty());

  /** More files than this are remembered by the puts and jobs that wrote them. */
  private static final int MOST_FILES = 4_096;

  private final int[] sorted;

  private FileMarks(IntStream marks) {
    sorted = marks.sorted().distinct().toArray();
  }

  public static FileMarks of(FileList files) {
    ToIntFunction<PackedManifest> mark =
        files.count() > MOST_FILES ? FileMarks::ofWriter : FileMarks::ofFile;
    return new FileMarks(withRecords(files).mapToInt(mark));
  }

  /** Of the stored files that these are copies of. */
  public static FileMarks ofSources(List<ShippedFile> shipped) {
    return new FileMarks(
        shipped.stream()
            .flatMap(file -> file.getCopiedFromList().stream())
            .mapToInt(start -> Long.hashCode(start)));
  }

  public FileMarks with(FileMarks more) {
    return new FileMarks(IntStream.concat(Arrays.stream(sorted), Arrays.stream(more.sorted)));
  }

  /** With both kinds of mark, so that it overlaps whatever has one of these files. */
  static FileMarks ofPurged(List<Inode> files) {
    return new FileMarks(
        withRecords(files.stream())
            .flatMapToInt(file -> IntStream.of(ofFile(file), ofWriter(file))));
  }

  public static FileMarks parse(ByteString bytes) {
    var marks = bytes.asReadOnlyByteBuffer().asIntBuffer();
    return new FileMarks(IntStream.range(0, marks.limit()).map(marks::get));
  }

  public ByteString toByteString() {
    var bytes = ByteBuffer.allocate(Integer.BYTES * sorted.length);
    bytes.asIntBuffer().put(sorted);
    return ByteString.copyFrom(bytes);
  }

  public int bytes() {
    return Integer.BYTES * sorted.length;
  }

  public boolean isEmpty() {
    return sorted.length == 0;
  }

  public boolean overlaps(FileMarks other) {
    return sorted.length > other.sorted.length
        ? other.overlaps(this)
        : Arrays.stream(sorted).anyMatch(other::has);
  }

  private boolean has(int mark) {
    return Arrays.binarySearch(sorted, mark) >= 0;
  }

  private static Stream<PackedManifest> withRecords(FileList files) {
    return withRecords(IntStream.range(0, files.count()).mapToObj(files::node));
  }

  private static Stream<PackedManifest> withRecords(Stream<Inode> files) {
    return files.map(Inode::packed).filter(file -> file.chunkCount() > 0);
  }

  private static int ofFile(PackedManifest file) {
    return Long.hashCode(file.start());
  }

  private static int ofWriter(PackedManifest file) {
    return ObjectIds.lease(file.object(0));
  }
}
