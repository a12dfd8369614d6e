package org.deskfarm.engine.stream;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.output.PartWriter;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/** Adds to a task's output the files of {@code --keep-files} that its scripts leave. */
final class FileKeeper {
  private static final int MOST_FILES = 1_000;

  /** A task that runs a second time in its attempt takes the next quarter of the ids. */
  private static final long MOST_OBJECTS = ObjectIds.PER_ATTEMPT / 4;

  private static final Pattern LEAVING =
      Pattern.compile("^([/\\\\~]|[A-Za-z]:)|(^|[/\\\\{,])\\.\\.($|[/\\\\},])");

  private final Workload workload;
  private final Path shipped;
  private final TaskContext context;
  private final List<PathMatcher> patterns;
  private final Map<String, Path> taken = new TreeMap<>();

  FileKeeper(Workload workload, Path shipped, TaskContext context) {
    this.workload = workload;
    this.shipped = shipped;
    this.context = context;
    patterns = matchers(workload.getTask().getProgram().getStreaming().getKeepFilesList());
  }

  /** Throws IllegalArgumentException with a message for the user. */
  static List<PathMatcher> matchers(List<String> patterns) {
    return patterns.stream().map(FileKeeper::matcher).toList();
  }

  private static PathMatcher matcher(String pattern) {
    if (pattern.isEmpty() || LEAVING.matcher(pattern).find()) {
      throw new IllegalArgumentException(
          "--keep-files takes names inside the task's working folder, and not '" + pattern + "'");
    }
    try {
      return FileSystems.getDefault()
          .getPathMatcher("glob:" + pattern.replaceAll("^(\\./)+|/+$", ""));
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "--keep-files can't read '" + pattern + "': " + e.getDescription(), e);
    }
  }

  /** Moves them out of the working folder of a script that has ended. */
  void takeFrom(Path folder) throws IOException {
    if (patterns.isEmpty()) {
      return;
    }
    List<Path> wanted;
    try (Stream<Path> paths = Files.walk(folder)) {
      wanted = paths.skip(1).map(folder::relativize).filter(this::isWanted).toList();
    }
    for (Path name : wanted) {
      context.alive();
      Path file = folder.resolve(name);
      if (!Files.isDirectory(file, NOFOLLOW_LINKS) && !isAsShipped(name, file)) {
        take(name.toString().replace(File.separatorChar, '/'), file);
      }
    }
  }

  /** Seals them, under the ids after those of the task's other objects. */
  void addTo(TaskOutput.Builder output) throws IOException {
    long first = workload.getTask().getAttempt();
    long next =
        Stream.concat(
                output.getRunsList().stream().map(MapOutput::getObject),
                output.getChunksList().stream().map(Chunk::getObject))
            .mapToLong(ObjectRef::getId)
            .reduce(first, (free, id) -> Math.max(free, id + 1));
    for (Map.Entry<String, Path> file : taken.entrySet()) {
      Workload.Builder numbered = workload.toBuilder();
      numbered.getTaskBuilder().setAttempt(next).clearOutputColumns();
      List<Chunk> chunks = seal(file.getValue(), new PartWriter(numbered.build()));
      output.addFilesBuilder().setName(file.getKey()).addAllChunks(chunks);
      next += chunks.size();
      if (next - first > MOST_OBJECTS) {
        throw new TaskException(
            Blame.INPUT, "The task's kept files are too large; use more tasks.");
      }
    }
  }

  /** With all that is in a folder that a pattern names. */
  private boolean isWanted(Path name) {
    Path above = name.getParent();
    return patterns.stream().anyMatch(pattern -> pattern.matches(name))
        || (above != null && isWanted(above));
  }

  private boolean isAsShipped(Path name, Path file) throws IOException {
    Path original = shipped.resolve(name);
    return Files.isSymbolicLink(file)
        ? Files.isSymbolicLink(original)
        : Files.isRegularFile(original, NOFOLLOW_LINKS)
            && Files.isRegularFile(file)
            && Files.mismatch(original, file) < 0;
  }

  private void take(String name, Path file) throws IOException {
    if (!Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      throw refusal(name, "it is a link or a device, which may lead out of the task's folder");
    } else if (name.codePoints()
        .anyMatch(each -> Character.isISOControl(each) || each == '\\' || each == 0xFFFD)) {
      throw refusal(name, "its name has a backslash or a control character, or is not UTF-8");
    } else if (taken.containsKey(name)) {
      throw refusal(
          name, "two of the task's processes wrote it. Give each input's files their own names");
    } else if (taken.size() == MOST_FILES) {
      throw refusal(name, "a task can keep " + MOST_FILES + " files. Put them in an archive");
    }
    taken.put(name, Files.move(file, Path.of(workload.getScratch(), "kept-" + taken.size())));
  }

  private List<Chunk> seal(Path file, PartWriter sealed) throws IOException {
    byte[] buffer = new byte[1 << 16];
    try (InputStream in = Files.newInputStream(file, NOFOLLOW_LINKS)) {
      for (int read; (read = in.read(buffer)) >= 0; context.alive()) {
        sealed.write(buffer, 0, read);
      }
    }
    Files.delete(file);
    return sealed.finish();
  }

  private static TaskException refusal(String name, String why) {
    return new TaskException(
        Blame.INPUT, name.replaceAll("\\p{Cc}", "?") + " can't be kept: " + why + ".");
  }
}
