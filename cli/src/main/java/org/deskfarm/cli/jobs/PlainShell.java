package org.deskfarm.cli.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.SubmitJob;

/**
 * Warns of scripts that {@code sh} runs without {@code set -e}. It looks for a tool without
 * starting a process, so if the script discards the complaint, nothing shows that a PC lacks it.
 */
final class PlainShell {
  private static final int HEAD_BYTES = 64 * 1024;
  private static final Pattern SHELL = Pattern.compile("(.*/)?(da)?sh");
  private static final Pattern FIRST_LINE = Pattern.compile("\\A\\W*#!.*[/ ](da)?sh\\s");
  private static final Pattern OPTION = Pattern.compile("-[a-z]*e[a-z]*|errexit");
  private static final Pattern SETTING =
      Pattern.compile("(?m)(\\A\\W*#!|^[^#\\n]*\\bset\\b)[^#;\\n]*\\s(" + OPTION + ")\\b");

  private PlainShell() {}

  /** The job's shipped files must still be this PC's. */
  static Set<String> warnings(SubmitJob job) throws IOException {
    StreamingProgram commands = job.getProgram().getStreaming();
    Set<String> warnings = new LinkedHashSet<>();
    for (List<String> words :
        List.of(commands.getMapperList(), commands.getCombinerList(), commands.getReducerList())) {
      if (!words.isEmpty() && isUnguarded(words, job)) {
        warnings.add(
            "`%s` is run by sh without `set -e`, so a PC that lacks one of its tools may give a short output unseen."
                .formatted(String.join(" ", words)));
      }
    }
    return warnings;
  }

  private static boolean isUnguarded(List<String> words, SubmitJob job) throws IOException {
    if (!SHELL.matcher(words.getFirst()).matches()) {
      String script = shipped(words.getFirst(), job);
      return FIRST_LINE.matcher(script).find() && !SETTING.matcher(script).find();
    }
    for (String word : words.subList(1, words.size())) {
      if (OPTION.matcher(word).matches()) {
        return false;
      } else if (!word.startsWith("-")) {
        // All of a command's own text is in sight, so it is known whether it discards complaints.
        String script = word.contains("2>") ? word : shipped(word, job);
        return !script.isEmpty() && !SETTING.matcher(script).find();
      }
    }
    return false;
  }

  /** The start of the shipped file of this name, if there is one. */
  private static String shipped(String name, SubmitJob job) throws IOException {
    for (ShippedFile file : job.getShippedList()) {
      if (!file.getArchive()
          && (name.equals(file.getName()) || name.equals("./" + file.getName()))) {
        try (InputStream in = Files.newInputStream(Path.of(file.getPath()))) {
          return new String(in.readNBytes(HEAD_BYTES), ISO_8859_1);
        }
      }
    }
    return "";
  }
}
