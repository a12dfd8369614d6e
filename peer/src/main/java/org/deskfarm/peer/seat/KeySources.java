package org.deskfarm.peer.seat;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.deskfarm.engine.process.CommandResult;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.stream.CommandWords;

/**
 * Keeps jobs, which have the peer's account, from what the seat's key command gets its keys by.
 * What can be seen of that is hidden, and a trial then shows whether it was enough.
 */
public final class KeySources {
  private static final List<Path> TPM = List.of(Path.of("/dev/tpm0"), Path.of("/dev/tpmrm0"));
  private static final Pattern FULL_PATH = Pattern.compile("/[\\w./+-]+");
  private static final int MOST_READ_BYTES = 1 << 16;

  private KeySources() {}

  /** A launcher that hides them. Throws unless the command then gives its processes no key. */
  public static Launcher hiddenBy(Launcher launcher, String command, SeatKeys keys)
      throws IOException, InterruptedException {
    List<String> words = CommandWords.split(command);
    Launcher hiding = launcher.hiding(secretsOf(words, keys));
    var trial = new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.DISCARD);
    if (keys.anyIsIn(CommandResult.run(hiding, trial, SeatKeys.PATIENCE_MILLIS).output())) {
      throw new IOException("the command prints it for a confined process too");
    }
    return hiding;
  }

  /**
   * Of the files that the command and its scripts name, those that hold a key, and those that other
   * accounts can't read. Scripts and programs stay open, or the trial would prove nothing.
   */
  private static List<Path> secretsOf(List<String> words, SeatKeys keys) throws IOException {
    List<Path> secrets = new ArrayList<>(TPM);
    Deque<String> names = new ArrayDeque<>(words);
    names.addAll(pathsIn(String.join(" ", words)));
    Set<String> seen = new HashSet<>();
    while (!names.isEmpty()) {
      var file = new File(names.pop());
      if (seen.add(file.getPath()) && file.isFile() && file.canRead() && file.length() > 0) {
        String text = startOf(file.toPath());
        boolean isProgram = file.canExecute() || text.startsWith("#!");
        if (keys.anyIsIn(text) || (!isProgram && isPrivate(file.toPath()))) {
          secrets.add(file.toPath());
        }
        if (text.indexOf(0) < 0) {
          names.addAll(pathsIn(text));
        }
      }
    }
    return secrets;
  }

  private static List<String> pathsIn(String text) {
    return FULL_PATH.matcher(text).results().map(MatchResult::group).toList();
  }

  private static String startOf(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return new String(in.readNBytes(MOST_READ_BYTES), ISO_8859_1);
    }
  }

  private static boolean isPrivate(Path file) throws IOException {
    return !Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ);
  }
}
