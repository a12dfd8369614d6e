package org.deskfarm.engine.stream;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Task;

/** The variables that Hadoop gives a script, under their current names and their older ones. */
final class ScriptEnvironment {
  private static final Pattern PUNCTUATION = Pattern.compile("[^A-Za-z0-9]");

  private ScriptEnvironment() {}

  static void fill(Map<String, String> environment, Task task, Path temporaryFolder) {
    Map<String, String> own = task.getProgram().getStreaming().getEnvironmentMap();
    // The same on every PC, so that sort, awk and R order and print things alike everywhere.
    environment.keySet().removeIf(ScriptEnvironment::isLocale);
    if (own.keySet().stream().noneMatch(ScriptEnvironment::isLocale)) {
      environment.put("LC_ALL", "C.UTF-8");
    }
    // Set for a service's own logs, this would cost a script a system call for each line.
    environment.remove("PYTHONUNBUFFERED");
    environment.put("TZ", "UTC");
    environment.put("TMPDIR", temporaryFolder.toString());
    task.getProgram()
        .getParametersMap()
        .forEach(
            (name, value) -> environment.put(PUNCTUATION.matcher(name).replaceAll("_"), value));

    int number = task.hasMap() ? task.getMap().getIndex() : task.getReduce().getPartition();
    String job = "deskfarm_%04d".formatted(task.getJob());
    String name = "%s_%s_%06d".formatted(job, task.hasMap() ? "m" : "r", number);
    long attempt = Long.divideUnsigned(task.getAttempt(), ObjectIds.PER_ATTEMPT);
    put(environment, "mapreduce_job_id", "mapred_job_id", "job_" + job);
    put(environment, "mapreduce_job_user_name", "user_name", task.getUser());
    put(environment, "mapreduce_job_reduces", "mapred_reduce_tasks", task.getReducers());
    put(environment, "mapreduce_task_id", "mapred_tip_id", "task_" + name);
    put(
        environment,
        "mapreduce_task_attempt_id",
        "mapred_task_id",
        "attempt_" + name + "_" + attempt);
    put(environment, "mapreduce_task_ismap", "mapred_task_is_map", task.hasMap());
    put(environment, "mapreduce_task_partition", "mapred_task_partition", number);
    environment.putAll(own);
  }

  static Map<String, String> ofInputFile(String path, long start, long length) {
    Map<String, String> variables = new HashMap<>();
    put(variables, "mapreduce_map_input_file", "map_input_file", path);
    put(variables, "mapreduce_map_input_start", "map_input_start", start);
    put(variables, "mapreduce_map_input_length", "map_input_length", length);
    return variables;
  }

  private static boolean isLocale(String name) {
    return name.equals("LANG") || name.startsWith("LC_");
  }

  private static void put(
      Map<String, String> environment, String name, String older, Object value) {
    environment.put(name, value.toString());
    environment.put(older, value.toString());
  }
}
