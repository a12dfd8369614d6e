package org.deskfarm.engine.stream;

import static java.util.Map.entry;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What is known of Hadoop's settings: their older names, and which can't be honoured. */
final class HadoopNames {
  static final String PARTITIONER = "mapreduce.job.partitioner.class";
  static final String PARTITIONER_OPTIONS = "mapreduce.partition.keypartitioner.options";
  static final String COMPARATOR = "mapreduce.job.output.key.comparator.class";
  static final String COMPARATOR_OPTIONS = "mapreduce.partition.keycomparator.options";
  static final String KEY_FIELD_SEPARATOR = "mapreduce.map.output.key.field.separator";
  static final String INPUT_FORMAT = "mapreduce.job.inputformat.class";
  static final String OUTPUT_SEPARATOR = "mapreduce.output.textoutputformat.separator";

  private static final Map<String, String> RENAMED =
      Map.ofEntries(
          entry("mapred.partitioner.class", PARTITIONER),
          entry("mapred.text.key.partitioner.options", PARTITIONER_OPTIONS),
          entry("mapred.output.key.comparator.class", COMPARATOR),
          entry("mapred.text.key.comparator.options", COMPARATOR_OPTIONS),
          entry("map.output.key.field.separator", KEY_FIELD_SEPARATOR),
          entry("mapred.textoutputformat.separator", OUTPUT_SEPARATOR),
          entry("mapred.output.compress", "mapreduce.output.fileoutputformat.compress"),
          entry("mapred.input.format.class", INPUT_FORMAT),
          entry("mapred.output.format.class", "mapreduce.job.outputformat.class"),
          entry("mapred.output.value.groupfn.class", "mapreduce.job.output.group.comparator.class"),
          entry(
              "mapred.line.input.format.linespermap",
              "mapreduce.input.lineinputformat.linespermap"));

  /**
   * Settings that bear on the answer, with the values that mean what deskfarm does. A class is
   * known by its simple name. All other settings only tune Hadoop, or are the script's own.
   */
  private static final Map<String, Set<String>> ACCEPTED_VALUES =
      Map.ofEntries(
          entry(PARTITIONER, Set.of("HashPartitioner", "KeyFieldBasedPartitioner")),
          entry(COMPARATOR, Set.of("KeyFieldBasedComparator")),
          entry(INPUT_FORMAT, Set.of("TextInputFormat", "CombineTextInputFormat")),
          entry("mapreduce.job.outputformat.class", Set.of("TextOutputFormat")),
          entry("mapreduce.job.output.group.comparator.class", Set.of()),
          entry("mapreduce.output.fileoutputformat.compress", Set.of("false")),
          entry("mapreduce.input.lineinputformat.linespermap", Set.of()),
          entry("mapreduce.input.linerecordreader.line.maxlength", Set.of()),
          entry("mapreduce.input.pathFilter.class", Set.of()),
          entry("mapreduce.map.failures.maxpercent", Set.of("0")),
          entry("mapreduce.reduce.failures.maxpercent", Set.of("0")),
          entry("mapreduce.map.skip.maxrecords", Set.of("0")),
          entry("mapreduce.reduce.skip.maxgroups", Set.of("0")),
          entry("textinputformat.record.delimiter", Set.of()),
          entry("stream.recordreader.class", Set.of()),
          entry("stream.map.input.ignoreKey", Set.of("true")),
          entry("stream.map.input", Set.of("text")),
          entry("stream.map.output", Set.of("text")),
          entry("stream.reduce.input", Set.of("text")),
          entry("stream.reduce.output", Set.of("text")),
          entry("stream.stderr.reporter.prefix", Set.of("reporter:")));

  private HadoopNames() {}

  /**
   * The settings under their current names.
   *
   * @throws IllegalArgumentException if one would change the answer in a way that isn't supported
   */
  static Map<String, String> checked(Map<String, String> settings) {
    Map<String, String> current = new TreeMap<>();
    settings.forEach(
        (given, value) -> {
          String name = RENAMED.getOrDefault(given, given);
          Set<String> accepted = ACCEPTED_VALUES.get(name);
          if (accepted != null && !accepted.contains(value.substring(value.lastIndexOf('.') + 1))) {
            throw new IllegalArgumentException(
                "%s=%s would change the answer, and is not supported.".formatted(given, value));
          }
          String other = current.put(name, value);
          if (other != null && !other.equals(value)) {
            throw new IllegalArgumentException(name + " is set twice, under two names.");
          }
        });
    return current;
  }
}
