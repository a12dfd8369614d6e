package org.deskfarm.engine.stream;

import static java.util.Map.entry;

import java.util.HashMap;
import java.util.Map;

/** The names of Hadoop's settings. Many have an older one too, which command lines still use. */
public final class HadoopNames {
  public static final String JOB_NAME = "mapreduce.job.name";
  public static final String MAPS = "mapreduce.job.maps";
  public static final String REDUCES = "mapreduce.job.reduces";
  public static final String TIMEOUT = "mapreduce.task.timeout";
  public static final String MAP_BACKUPS = "mapreduce.map.speculative";
  public static final String REDUCE_BACKUPS = "mapreduce.reduce.speculative";
  public static final String CACHE_FILES = "mapreduce.job.cache.files";
  public static final String CACHE_ARCHIVES = "mapreduce.job.cache.archives";
  public static final String INPUT_FORMAT = "mapreduce.job.inputformat.class";
  public static final String OUTPUT_FORMAT = "mapreduce.job.outputformat.class";
  public static final String LINES_PER_MAP = "mapreduce.input.lineinputformat.linespermap";
  public static final String IGNORE_KEY = "stream.map.input.ignoreKey";
  public static final String PARTITIONER = "mapreduce.job.partitioner.class";

  static final String PARTITIONER_OPTIONS = "mapreduce.partition.keypartitioner.options";
  static final String COMPARATOR = "mapreduce.job.output.key.comparator.class";
  static final String COMPARATOR_OPTIONS = "mapreduce.partition.keycomparator.options";
  static final String KEY_FIELD_SEPARATOR = "mapreduce.map.output.key.field.separator";
  static final String OUTPUT_SEPARATOR = "mapreduce.output.textoutputformat.separator";
  static final String INPUT_KEY_SEPARATOR =
      "mapreduce.input.keyvaluelinerecordreader.key.value.separator";
  static final String LEAST_SPLIT = "mapreduce.input.fileinputformat.split.minsize";
  static final String LARGEST_SPLIT = "mapreduce.input.fileinputformat.split.maxsize";
  static final String MAP_ENVIRONMENT = "mapreduce.map.env";
  static final String REDUCE_ENVIRONMENT = "mapreduce.reduce.env";

  /** From each older name to the current one. */
  private static final Map<String, String> RENAMED =
      Map.ofEntries(
          entry("mapred.job.name", JOB_NAME),
          entry("mapred.map.tasks", MAPS),
          entry("mapred.reduce.tasks", REDUCES),
          entry("mapred.task.timeout", TIMEOUT),
          entry("mapred.cache.files", CACHE_FILES),
          entry("mapred.cache.archives", CACHE_ARCHIVES),
          entry("mapred.partitioner.class", PARTITIONER),
          entry("mapred.text.key.partitioner.options", PARTITIONER_OPTIONS),
          entry("mapred.output.key.comparator.class", COMPARATOR),
          entry("mapred.text.key.comparator.options", COMPARATOR_OPTIONS),
          entry("map.output.key.field.separator", KEY_FIELD_SEPARATOR),
          entry("mapred.textoutputformat.separator", OUTPUT_SEPARATOR),
          entry("key.value.separator.in.input.line", INPUT_KEY_SEPARATOR),
          entry("mapred.min.split.size", LEAST_SPLIT),
          entry("mapred.max.split.size", LARGEST_SPLIT),
          entry("mapred.map.child.env", MAP_ENVIRONMENT),
          entry("mapred.reduce.child.env", REDUCE_ENVIRONMENT),
          entry("mapred.input.format.class", INPUT_FORMAT),
          entry("mapred.output.format.class", OUTPUT_FORMAT),
          entry("mapred.line.input.format.linespermap", LINES_PER_MAP),
          entry("mapred.output.compress", "mapreduce.output.fileoutputformat.compress"),
          entry("mapred.max.map.failures.percent", "mapreduce.map.failures.maxpercent"),
          entry("mapred.max.reduce.failures.percent", "mapreduce.reduce.failures.maxpercent"),
          entry("mapred.skip.map.max.skip.records", "mapreduce.map.skip.maxrecords"),
          entry("mapred.skip.reduce.max.skip.groups", "mapreduce.reduce.skip.maxgroups"),
          entry("mapred.job.queue.name", "mapreduce.job.queuename"),
          entry("mapred.job.priority", "mapreduce.job.priority"),
          entry("mapred.job.map.memory.mb", "mapreduce.map.memory.mb"),
          entry("mapred.job.reduce.memory.mb", "mapreduce.reduce.memory.mb"),
          entry("mapred.map.max.attempts", "mapreduce.map.maxattempts"),
          entry("mapred.reduce.max.attempts", "mapreduce.reduce.maxattempts"),
          entry("mapred.map.tasks.speculative.execution", MAP_BACKUPS),
          entry("mapred.reduce.tasks.speculative.execution", REDUCE_BACKUPS),
          entry("mapred.compress.map.output", "mapreduce.map.output.compress"),
          entry("io.sort.mb", "mapreduce.task.io.sort.mb"),
          entry("io.sort.factor", "mapreduce.task.io.sort.factor"),
          entry("mapred.input.dir", "mapreduce.input.fileinputformat.inputdir"),
          entry("mapred.output.dir", "mapreduce.output.fileoutputformat.outputdir"),
          entry("mapred.job.id", "mapreduce.job.id"),
          entry("user.name", "mapreduce.job.user.name"),
          entry("job.local.dir", "mapreduce.job.local.dir"),
          entry("mapred.tip.id", "mapreduce.task.id"),
          entry("mapred.task.id", "mapreduce.task.attempt.id"),
          entry("mapred.task.is.map", "mapreduce.task.ismap"),
          entry("mapred.task.partition", "mapreduce.task.partition"),
          entry("map.input.file", "mapreduce.map.input.file"),
          entry("map.input.start", "mapreduce.map.input.start"),
          entry("map.input.length", "mapreduce.map.input.length"));

  private HadoopNames() {}

  public static String current(String name) {
    return RENAMED.getOrDefault(name, name);
  }

  /** Takes settings under their current names, and adds each under its older one. */
  static Map<String, String> withOlder(Map<String, String> settings) {
    Map<String, String> both = new HashMap<>(settings);
    RENAMED.forEach(
        (older, current) -> {
          String value = settings.get(current);
          if (value != null) {
            both.put(older, value);
          }
        });
    return both;
  }
}
