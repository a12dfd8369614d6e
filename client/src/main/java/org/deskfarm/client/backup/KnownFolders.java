package org.deskfarm.client.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.deskfarm.format.wire.BackupFolder;

/**
 * Which folders a profile has backed up to, at which paths. A share that isn't mounted looks just
 * like a place for a first backup, and only this PC can know better.
 */
public final class KnownFolders {
  private static final int VERSION = 1;
  private static final String IDENTITY_FILE = "identity";

  /**
   * Marks a folder that nobody vouched for. It may be a bare mount point, so any other ousts it.
   */
  private static final String ASSUMED = " assumed";

  private final Share share;
  private final Path folder;
  private final Path memory;
  private final String lineStart;

  KnownFolders(Share share, Path folder, Path memory) {
    this.share = share;
    this.folder = folder;
    this.memory = memory;
    lineStart =
        "%d %s "
            .formatted(
                VERSION, URLEncoder.encode(folder.toAbsolutePath().normalize().toString(), UTF_8));
  }

  /** All that the profile has backed up to. */
  public static List<BackupFolder> all(Path memory) throws IOException {
    List<String> lines = Files.exists(memory) ? Files.readAllLines(memory, ISO_8859_1) : List.of();
    return lines.stream()
        .map(line -> line.split(" ", -1))
        .filter(words -> words.length > 2 && words[0].equals(Integer.toString(VERSION)))
        .map(
            words ->
                BackupFolder.newBuilder()
                    .setPath(URLDecoder.decode(words[1], UTF_8))
                    .setIdentity(words[2])
                    .build())
        .distinct()
        .toList();
  }

  /** Any folder will do for a path that has had no backup. */
  void requireKnown() throws IOException {
    requireKnown(identity());
  }

  boolean isKnown() throws IOException {
    return known().contains(identity());
  }

  /** Gives the folder an identity if it has none, remembers that, and returns it. */
  String adopt(boolean mayBeNew, boolean empty, FolderTurn turn, Consumer<String> notices)
      throws IOException {
    String identity = identity();
    if (!mayBeNew) {
      requireKnown(identity);
    }
    if (identity.isEmpty()) {
      identity = UUID.randomUUID().toString();
      turn.write(folder.resolve(IDENTITY_FILE), ByteString.copyFromUtf8(identity + "\n"));
    }
    if (!(mayBeNew ? remembered() : known()).contains(identity)) {
      try {
        Files.writeString(
            memory,
            lineStart + identity + (empty && !mayBeNew ? ASSUMED : "") + "\n",
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND,
            StandardOpenOption.SYNC);
      } catch (IOException _) {
        notices.accept(
            memory
                + " can't be written, so a later backup won't notice if the share isn't mounted");
      }
    }
    return identity;
  }

  private void requireKnown(String identity) throws IOException {
    List<String> known = known();
    if (!known.isEmpty() && !known.contains(identity)) {
      throw new IOException(
          folder
              + " is not the folder that earlier backups went to, so nothing was copied. Is the"
              + " share mounted? To use this one from now on, add --new once");
    }
  }

  private String identity() throws IOException {
    return identity(share, folder);
  }

  /** Empty if it has none. */
  static String identity(Share share, Path folder) throws IOException {
    try {
      byte[] text = share.read(folder.resolve(IDENTITY_FILE));
      return URLEncoder.encode(new String(text, UTF_8).strip(), UTF_8);
    } catch (NoSuchFileException _) {
      return "";
    }
  }

  private List<String> known() throws IOException {
    List<String> all = remembered();
    return all.size() == 1
        ? List.of(all.getFirst().replace(ASSUMED, ""))
        : all.stream().filter(line -> !line.endsWith(ASSUMED)).toList();
  }

  private List<String> remembered() throws IOException {
    try {
      return Files.readAllLines(memory, ISO_8859_1).stream()
          .filter(line -> line.startsWith(lineStart))
          .map(line -> line.substring(lineStart.length()))
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }
}
