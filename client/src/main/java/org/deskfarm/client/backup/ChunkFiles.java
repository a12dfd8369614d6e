package org.deskfarm.client.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.client.Crew;
import org.deskfarm.format.ObjectIds;
import org.jspecify.annotations.Nullable;

/** The objects in a backup's folder, and the marks on those that were found damaged. */
final class ChunkFiles {
  private static final Pattern GROUP = Pattern.compile("[0-9a-f]{2}");
  private static final Pattern OBJECT = Pattern.compile("[0-9a-f]{16}");
  private static final Pattern DRAFT_OF_VERSION_1 = Pattern.compile("[0-9a-f]{16}\\.part");

  /** {@code writtenMillis} is by the folder's own clock. */
  record Listed(long size, long writtenMillis) {}

  private final Share share;
  private final Path objects;
  private final Path marks;

  ChunkFiles(Share share, Path folder) {
    this.share = share;
    objects = folder.resolve("objects");
    marks = folder.resolve("damaged");
  }

  void makeFolders() throws IOException {
    share.makeFolder(objects);
    share.makeFolder(marks);
  }

  Map<Long, Listed> list(Crew crew) throws IOException, InterruptedException {
    Map<Long, Listed> found = new ConcurrentHashMap<>();
    for (Path group : groups()) {
      crew.start(
          1,
          () -> {
            for (long id : idsIn(group)) {
              if (groupOf(id).equals(group)) {
                BasicFileAttributes file = share.attributes(pathOf(id));
                found.put(id, new Listed(file.size(), file.lastModifiedTime().toMillis()));
              }
            }
          });
    }
    crew.finish();
    return found;
  }

  /** Null if it is missing or the disk won't give it, which may both pass. */
  @Nullable ByteBuffer read(long id) throws AccessDeniedException {
    try {
      return ByteBuffer.wrap(share.read(pathOf(id)));
    } catch (AccessDeniedException noDamage) {
      throw noDamage;
    } catch (IOException _) {
      return null;
    }
  }

  void write(long id, ByteBuffer bytes, FolderTurn turn) throws IOException {
    share.makeFolder(groupOf(id));
    turn.write(pathOf(id), UnsafeByteOperations.unsafeWrap(bytes));
  }

  void sync() throws IOException {
    for (Path group : groups()) {
      share.syncFolder(group);
    }
    share.syncFolder(objects);
  }

  List<Long> marked() throws IOException {
    return idsIn(marks);
  }

  /** The file stays, since a read that failed may work another time. */
  void mark(long id, FolderTurn turn) throws IOException {
    turn.write(marks.resolve(ObjectIds.name(id)), ByteString.EMPTY);
    share.syncFolder(marks);
  }

  void unmark(long id, FolderTurn turn) throws IOException {
    turn.delete(marks.resolve(ObjectIds.name(id)));
  }

  void deleteAllBut(LongSet kept, FolderTurn turn) throws IOException {
    for (Path folder : Stream.concat(groups().stream(), Stream.of(marks)).toList()) {
      for (String name : share.list(folder)) {
        if (OBJECT.matcher(name).matches()
            ? !kept.contains(HexFormat.fromHexDigitsToLong(name))
            : DRAFT_OF_VERSION_1.matcher(name).matches()) {
          turn.delete(folder.resolve(name));
        }
      }
    }
  }

  Path pathOf(long id) {
    return groupOf(id).resolve(ObjectIds.name(id));
  }

  private Path groupOf(long id) {
    return objects.resolve(ObjectIds.name(ObjectIds.hash(id)).substring(0, 2));
  }

  private List<Path> groups() throws IOException {
    return share.list(objects).stream()
        .filter(GROUP.asMatchPredicate())
        .map(objects::resolve)
        .toList();
  }

  private List<Long> idsIn(Path folder) throws IOException {
    return share.list(folder).stream()
        .filter(OBJECT.asMatchPredicate())
        .map(HexFormat::fromHexDigitsToLong)
        .toList();
  }
}
