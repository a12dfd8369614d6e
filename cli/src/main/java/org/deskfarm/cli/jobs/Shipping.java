package org.deskfarm.cli.jobs;

import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.deskfarm.client.get.Scratch;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.OpenedVersion;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.ShippedFile;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the files that travel with a job, as local files. A stored one is fetched, so the job has
 * it as it was at submit. Methods throw IllegalArgumentException with a message for the user.
 */
final class Shipping implements AutoCloseable {
  /** Copies a stored file or folder to a new local path, and returns what it opened. */
  interface Fetcher {
    OpenedFiles fetch(StoredForm form, String remote, Path local)
        throws IOException, InterruptedException;
  }

  /** Equal folders must give equal archives, whose digest is part of what a token stands for. */
  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private final Fetcher fetcher;
  private final Map<String, ShippedFile> byName = new LinkedHashMap<>();
  private final Map<Path, String> namesBySource = new HashMap<>();
  private final Map<String, String> wordsByName = new HashMap<>();
  private final Map<String, Long> versions = new HashMap<>();
  private final Map<Path, List<Long>> copiedFrom = new HashMap<>();
  private @Nullable Scratch scratch;

  Shipping(Fetcher fetcher) {
    this.fetcher = fetcher;
  }

  /** Takes a local path, a file: URI or a stored path, and then perhaps #NAME. */
  void add(String argument, boolean archive) throws IOException, InterruptedException {
    int mark = new File(argument).exists() ? -1 : argument.lastIndexOf('#');
    Path source = local(mark < 0 ? argument : argument.substring(0, mark));
    String name = mark < 0 ? String.valueOf(source.getFileName()) : argument.substring(mark + 1);
    BasicFileAttributes kind = Files.readAttributes(source, BasicFileAttributes.class);
    if (Platform.isSpecialFile(kind)) {
      throw new IOException(source + " is neither a file nor a folder");
    }
    if (name.equals(namesBySource.put(source.toRealPath(), name))) {
      return;
    }
    var file =
        ShippedFile.newBuilder()
            .setName(name)
            .setPath((kind.isDirectory() ? zip(source) : source).toString())
            .addAllCopiedFrom(copiedFrom.getOrDefault(source, List.of()))
            .setArchive(archive || kind.isDirectory());
    if (byName.put(name, file.build()) != null) {
      throw new IllegalArgumentException(
          "two shipped files are called " + name + "; rename one with FILE#NAME");
    }
  }

  /** Of the stored names that were fetched. */
  Map<String, Long> versions() {
    return versions;
  }

  List<ShippedFile> files() {
    return List.copyOf(byName.values());
  }

  /**
   * The command as a task must run it, in the folder where shipped files have no path. A script
   * that is named by a relative path is shipped if it wasn't.
   */
  List<String> forTask(List<String> command) throws IOException, InterruptedException {
    List<String> words = new ArrayList<>();
    for (String word : command) {
      words.add(forTask(word, words.isEmpty()));
      requireOneMeaning(word, words.getLast().replaceFirst("^\\./", ""));
    }
    return words;
  }

  private String forTask(String word, boolean first) throws IOException, InterruptedException {
    File file = new File(word);
    boolean isProgram = first && !file.isAbsolute();
    if (isInTaskFolder(word)) {
      return word;
    } else if ((isProgram || file.getParent() != null) && shippedName(file) != null) {
      return Objects.requireNonNull(shippedName(file));
    } else if (isProgram && !file.exists() && byName.containsKey(file.getName())) {
      return file.getName();
    } else if (isProgram && file.isFile() && (file.getParent() != null || word.contains("."))) {
      add(word, false);
      return file.getName();
    }
    return word;
  }

  /** Two words that are different files here must not be one file in the task's folder. */
  private void requireOneMeaning(String word, String name) throws IOException {
    File file = new File(word);
    if (file.isFile() || !word.replaceFirst("^\\./", "").equals(name)) {
      String earlier = wordsByName.computeIfAbsent(name, _ -> word);
      if (!new File(earlier).getCanonicalFile().equals(file.getCanonicalFile())) {
        throw new IllegalArgumentException(
            "%s and %s would both be %s in a task's folder; rename one of them"
                .formatted(earlier, word, name));
      }
    }
  }

  private boolean isInTaskFolder(String word) {
    return byName.containsKey(word.replaceFirst("^\\./", "").replaceFirst("(?s)/.*", ""));
  }

  private @Nullable String shippedName(File file) throws IOException {
    return file.isFile() ? namesBySource.get(file.toPath().toRealPath()) : null;
  }

  private Path local(String path) throws IOException, InterruptedException {
    StoredForm form = StoredForm.of(path);
    if (form != null) {
      String remote = form.remote(path);
      String name = new File(remote).getName();
      if (name.isEmpty()) {
        throw new IllegalArgumentException("'" + path + "' names no stored file");
      }
      Path copy = Files.createTempDirectory(scratch(), "stored-").resolve(name);
      OpenedFiles opened = fetcher.fetch(form, remote, copy);
      copiedFrom.put(
          copy,
          opened.getFilesList().stream()
              .map(NamedFile::getManifest)
              .filter(file -> file.getSize() > 0)
              .map(PackedManifest::startOf)
              .toList());
      long version = OpenedVersion.of(opened);
      if (versions.computeIfAbsent(remote, _ -> version) != version) {
        throw new Refused(Reason.CHANGED, remote + " kept changing while it was being fetched");
      }
      return copy;
    }
    Path local = path.startsWith("file:/") ? Path.of(URI.create(path)) : Path.of(path);
    // Only the system knows where `link/..` leads. A link keeps its own name.
    return local.endsWith(".") || local.endsWith("..")
        ? local.toRealPath()
        : local.toAbsolutePath();
  }

  private Path zip(Path folder) throws IOException {
    List<Path> entries;
    try (Stream<Path> walk = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      entries = walk.skip(1).sorted().toList();
    }
    Path zip = Files.createTempFile(scratch(), "folder-", ".zip");
    try (var out = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(zip)))) {
      for (Path entry : entries) {
        String name = folder.relativize(entry).toString().replace(File.separatorChar, '/');
        boolean isFolder = Files.isDirectory(entry);
        if (!Files.exists(entry)
            || Platform.isSpecialFile(Files.readAttributes(entry, BasicFileAttributes.class))) {
          throw new IOException(entry + " is neither a file nor a folder");
        }
        var header = new ZipEntry(isFolder ? name + "/" : name);
        header.setTimeLocal(ENTRY_TIME);
        out.putNextEntry(header);
        if (!isFolder) {
          Files.copy(entry, out);
        }
      }
    }
    return zip;
  }

  private Path scratch() throws IOException {
    if (scratch == null) {
      scratch = Scratch.temporary("deskfarm-ship-");
    }
    return scratch.path();
  }

  /** Deletes the local copies. */
  @Override
  public void close() throws IOException {
    if (scratch != null) {
      scratch.close();
    }
  }
}
