package org.deskfarm.cli.jobs;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Rewrites a command line that was written for Hadoop Streaming into {@code stream}'s options. */
final class HadoopOptions implements IParameterPreprocessor {
  private static final Map<String, String> RENAMED =
      Map.of(
          "numReduceTasks", "--reducers",
          "file", "--files",
          "cacheFile", "--files",
          "cacheArchive", "--archives",
          "jobconf", "--param",
          "background", "--detach");

  /** With one dash, these take every word up to the next option. */
  private static final Set<String> MANY_VALUES =
      Set.of("-input", "-file", "-cacheFile", "-cacheArchive", "-jobconf", "-cmdenv");

  private static final Set<String> UNSUPPORTED =
      Set.of(
          "libjars",
          "conf",
          "additionalconfspec",
          "fs",
          "jt",
          "dfs",
          "inputreader",
          "lazyOutput",
          "mapdebug",
          "reducedebug");

  @Override
  @SuppressWarnings("JdkObsolete") // Picocli's interface names Stack.
  public boolean preprocess(
      Stack<String> arguments, CommandSpec command, ArgSpec unused, Map<String, Object> info) {
    List<String> rewritten = rewrite(new ArrayDeque<>(arguments.reversed()), command);
    arguments.clear();
    arguments.addAll(rewritten.reversed());
    return false;
  }

  private static List<String> rewrite(Deque<String> words, CommandSpec command) {
    List<String> rewritten = new ArrayList<>();
    while (!words.isEmpty()) {
      String word = words.removeFirst();
      int sign = word.contains("=") ? word.indexOf('=') : word.length();
      String name = word.substring(0, sign).replaceFirst("^--?", "");
      if (word.startsWith("-") && UNSUPPORTED.contains(name)) {
        throw new ParameterException(
            command.commandLine(), "Hadoop's option -" + name + " is not supported");
      }
      String own = word.equals("-D") ? word : RENAMED.getOrDefault(name, "--" + name);
      OptionSpec option = word.startsWith("-") ? command.optionsMap().get(own) : null;
      if (option == null) {
        rewritten.add(word);
        continue;
      }
      rewritten.add(own + word.substring(sign));
      if (sign == word.length() && option.arity().min() > 0 && !words.isEmpty()) {
        rewritten.add(words.removeFirst());
      }
      while (MANY_VALUES.contains(word) && !words.isEmpty() && !words.getFirst().startsWith("-")) {
        rewritten.addAll(List.of(own, words.removeFirst()));
      }
    }
    return rewritten;
  }
}
