package org.deskfarm.engine.stream;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.engine.process.StandardEnvironment;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Task;

/** The variables that Hadoop gives a script, under their current names and their older ones. */
public final class ScriptEnvironment {
  private static final Pattern PUNCTUATION = Pattern.compile("[^A-Za-z0-9]");
  private static final Pattern ASSIGNMENT = Pattern.compile("(?s)\\s*([A-Za-z_]\\w*)=(.*)");
  private static final Pattern REFERENCE = Pattern.compile("\\$(?:([A-Za-z_]\\w*)|\\{(\\w+)})");
  private static final String EVERY_TASK = "mapred.child.env";
  private static final String ADMINISTRATORS = "mapreduce.admin.user.env";

  private ScriptEnvironment() {}

  static void fill(
      Map<String, String> environment,
      Task task,
      HadoopSettings settings,
      Path workingFolder,
      Path temporaryFolder) {
    Map<String, String> fromSettings = assignments(settings, task.hasMap());
    Map<String, String> own = task.getProgram().getStreaming().getEnvironmentMap();
    StandardEnvironment.apply(environment, workingFolder, temporaryFolder);
    if (own.keySet().stream().anyMatch(StandardEnvironment::isLocale)
        || fromSettings.keySet().stream().anyMatch(StandardEnvironment::isLocale)) {
      environment.remove("LC_ALL");
    }
    fromSettings.forEach((name, value) -> environment.put(name, expand(value, environment)));

    Map<String, String> exported = new HashMap<>(settings.all());
    exported.put("mapreduce.job.local.dir", temporaryFolder.toString());
    describe(task, exported);
    environment.putAll(asVariables(exported));
    environment.putAll(own);
  }

  private static void describe(Task task, Map<String, String> settings) {
    settings.put("mapreduce.job.id", "job_" + jobName(task));
    settings.put("mapreduce.job.user.name", task.getUser());
    settings.put(HadoopNames.REDUCES, Integer.toString(task.getReducers()));
    settings.put(HadoopNames.TIMEOUT, Long.toString(task.getProgram().getTimeoutMillis()));
    settings.put("mapreduce.task.ismap", Boolean.toString(task.hasMap()));
    int number = task.hasMap() ? task.getMap().getIndex() : task.getReduce().getPartition();
    settings.putAll(names(task, number));
  }

  private static String jobName(Task task) {
    return "deskfarm_%04d".formatted(task.getJob());
  }

  private static Map<String, String> names(Task task, long number) {
    String name = "%s_%s_%06d".formatted(jobName(task), task.hasMap() ? "m" : "r", number);
    long attempt = Long.divideUnsigned(task.getAttempt(), ObjectIds.PER_ATTEMPT);
    return Map.of(
        "mapreduce.task.id", "task_" + name,
        "mapreduce.task.attempt.id", "attempt_" + name + "_" + attempt,
        "mapreduce.task.partition", Long.toString(number));
  }

  /** Tells a mapper that it is a task of its own, with this number. */
  static Map<String, String> ofMapper(Task task, long number) {
    Map<String, String> variables = asVariables(names(task, number));
    variables.keySet().removeAll(task.getProgram().getStreaming().getEnvironmentMap().keySet());
    return variables;
  }

  static Map<String, String> ofInputFile(String path, long start, long length) {
    return asVariables(
        Map.of(
            "mapreduce.map.input.file", path,
            "mapreduce.map.input.start", Long.toString(start),
            "mapreduce.map.input.length", Long.toString(length)));
  }

  /** Whether this is one of the settings that {@link #assignments} reads. */
  static boolean setsVariables(String setting) {
    return setting.equals(EVERY_TASK)
        || setting.equals(ADMINISTRATORS)
        || (setting + ".").startsWith(HadoopNames.MAP_ENVIRONMENT + ".")
        || (setting + ".").startsWith(HadoopNames.REDUCE_ENVIRONMENT + ".");
  }

  /**
   * What settings such as {@code mapreduce.map.env=A=1,B=2} and {@code mapreduce.map.env.C=3} give
   * a map or a reduce. As in Hadoop, a stage's own list replaces the one for every task.
   *
   * @throws IllegalArgumentException if a list is malformed
   */
  static Map<String, String> assignments(HadoopSettings settings, boolean forMap) {
    String stage = forMap ? HadoopNames.MAP_ENVIRONMENT : HadoopNames.REDUCE_ENVIRONMENT;
    Map<String, String> variables = new LinkedHashMap<>();
    addList(settings, ADMINISTRATORS, variables);
    addList(settings, settings.has(stage) ? stage : EVERY_TASK, variables);
    settings
        .all()
        .forEach(
            (name, value) -> {
              if (name.startsWith(stage + ".")) {
                add(name, name.substring(stage.length() + 1) + "=" + value, variables);
              }
            });
    return variables;
  }

  private static void addList(HadoopSettings settings, String name, Map<String, String> variables) {
    Pattern.compile(",")
        .splitAsStream(settings.text(name, ""))
        .filter(assignment -> !assignment.isBlank())
        .forEach(assignment -> add(name, assignment, variables));
  }

  private static void add(String setting, String assignment, Map<String, String> variables) {
    Matcher parts = ASSIGNMENT.matcher(assignment);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "%s has '%s', which is not NAME=VALUE. For a value with a comma, use --cmdenv."
              .formatted(setting, assignment));
    }
    variables.put(parts.group(1), parts.group(2));
  }

  private static String expand(String value, Map<String, String> environment) {
    return REFERENCE
        .matcher(value)
        .replaceAll(
            found -> {
              String name = found.group(found.group(1) != null ? 1 : 2);
              return Matcher.quoteReplacement(environment.getOrDefault(name, ""));
            });
  }

  private static Map<String, String> asVariables(Map<String, String> settings) {
    Map<String, String> variables = new HashMap<>();
    HadoopNames.withOlder(settings)
        .forEach((name, value) -> variables.put(PUNCTUATION.matcher(name).replaceAll("_"), value));
    return variables;
  }
}
