package org.deskfarm.engine.stream;

import static java.util.Map.entry;

import java.math.BigInteger;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * A job's -D settings, under their current names. One that is Hadoop's takes effect, is known only
 * to tune Hadoop, or is refused at submit. Every method throws IllegalArgumentException with a
 * message for the user.
 */
public final class HadoopSettings {
  private static final Pattern HADOOPS =
      Pattern.compile("(mapred|mapreduce|stream|textinputformat|aggregat(e|or))\\..*");

  /** Settings that take effect with any well-formed value. */
  private static final Set<String> HONOURED =
      Set.of(
          HadoopNames.JOB_NAME,
          HadoopNames.MAPS,
          HadoopNames.REDUCES,
          HadoopNames.TIMEOUT,
          HadoopNames.CACHE_FILES,
          HadoopNames.CACHE_ARCHIVES,
          HadoopNames.LINES_PER_MAP,
          HadoopNames.IGNORE_KEY,
          HadoopNames.PARTITIONER_OPTIONS,
          HadoopNames.COMPARATOR_OPTIONS,
          HadoopNames.KEY_FIELD_SEPARATOR,
          HadoopNames.OUTPUT_SEPARATOR,
          HadoopNames.INPUT_KEY_SEPARATOR,
          HadoopNames.LEAST_SPLIT,
          HadoopNames.LARGEST_SPLIT,
          StreamingSettings.INDEPENDENT_KEYS,
          StreamingSettings.PLAIN_OUTPUT,
          StreamingSettings.CSV_COLUMNS,
          StreamingSettings.CSV_RETURNS,
          StreamingSettings.CSV_HEADERS_DIFFER,
          StreamingSettings.UNREAD_INPUT_FAILS,
          "stream.non.zero.exit.is.failure",
          "stream.map.input.field.separator",
          "stream.map.output.field.separator",
          "stream.reduce.input.field.separator",
          "stream.reduce.output.field.separator",
          "stream.num.map.output.key.fields",
          "stream.num.reduce.output.key.fields");

  private static final Set<String> LINE_FORMATS = Set.of("text", "keyonlytext");

  /** Settings of which only these values are supported. A class is known by its simple name. */
  private static final Map<String, Set<String>> ACCEPTED_VALUES =
      Map.ofEntries(
          entry(HadoopNames.PARTITIONER, Set.of("HashPartitioner", "KeyFieldBasedPartitioner")),
          entry(HadoopNames.COMPARATOR, Set.of("KeyFieldBasedComparator")),
          entry(
              HadoopNames.INPUT_FORMAT,
              Set.of(
                  "TextInputFormat",
                  "CombineTextInputFormat",
                  "KeyValueTextInputFormat",
                  "NLineInputFormat")),
          entry(HadoopNames.OUTPUT_FORMAT, Set.of("TextOutputFormat")),
          entry("mapreduce.output.fileoutputformat.compress", Set.of("false")),
          entry("mapreduce.map.failures.maxpercent", Set.of("0")),
          entry("mapreduce.reduce.failures.maxpercent", Set.of("0")),
          entry("mapreduce.map.skip.maxrecords", Set.of("0")),
          entry("mapreduce.reduce.skip.maxgroups", Set.of("0")),
          entry("mapreduce.input.fileinputformat.input.dir.recursive", Set.of("true")),
          entry("mapred.input.dir.recursive", Set.of("true")),
          entry("stream.map.input", LINE_FORMATS),
          entry("stream.map.output", LINE_FORMATS),
          entry("stream.reduce.input", LINE_FORMATS),
          entry("stream.reduce.output", LINE_FORMATS),
          entry("stream.stderr.reporter.prefix", Set.of("reporter:")));

  /** A setting whose name has one of these words bears on speed, resources or logs alone. */
  private static final Pattern TUNING =
      Pattern.compile(
          """
          \\b(memory|mem|opts|vcores|resource|jvm|ulimit|classpath|classloader|framework|application
          |speculative|maxattempts|attempts|maxtaskfailures|retry|timeout|slowstart|preempt|ubertask
          |io\\.sort|spill|spills|merge|shuffle|buffer|parallel|readahead|progress|num-threads|replication
          |compress|compression|encrypted|per\\.node|per\\.rack|metainfo|locations|running|limit|max\\.map
          |queuename|priority|pool|tags|label|acl|acls|tokens?|hdfs-servers|user\\.name|am|client
          |log|log4j|userlog|profile|debug|preserve|counters|notification|timeline|redacted
          |tracker|jobtracker|tasktracker|jobhistory|cluster|sharedcache|submission|symlink
          |committer|fileoutputcommitter|outputcommitter|local|temp|tmp|tmpdir|joindelay)\\b
          """,
          Pattern.COMMENTS);

  private final SortedMap<String, String> values = new TreeMap<>();

  public HadoopSettings(Map<String, String> given) {
    given.forEach(
        (name, value) -> {
          String current = HadoopNames.current(name);
          String other = values.put(current, value);
          if (other != null && !other.equals(value)) {
            throw new IllegalArgumentException(current + " is set twice, under two names.");
          }
        });
  }

  /**
   * For a submit. A task doesn't check again: its job may have been admitted by a release that
   * ignored more.
   */
  public static HadoopSettings checked(Map<String, String> given) {
    given.forEach(
        (name, value) -> {
          if (!value.isEmpty()) {
            check(name, HadoopNames.current(name), value);
          }
        });
    return new HadoopSettings(given);
  }

  private static void check(String name, String current, String value) {
    Set<String> accepted = ACCEPTED_VALUES.get(current);
    if (accepted != null && !accepted.contains(simpleName(value))) {
      throw new IllegalArgumentException(
          "%s=%s would change the answer, and is not supported.".formatted(name, value));
    }
    if (accepted == null
        && HADOOPS.matcher(current).matches()
        && !HONOURED.contains(current)
        && !ScriptEnvironment.setsVariables(current)
        && !TUNING.matcher(current).find()) {
      throw new IllegalArgumentException(
          name + " is misspelt or not supported, and ignoring it could change the answer.");
    }
  }

  private static String simpleName(String value) {
    return value.substring(value.lastIndexOf('.') + 1);
  }

  SortedMap<String, String> all() {
    return Collections.unmodifiableSortedMap(values);
  }

  /** As in Hadoop, an empty value leaves the default. */
  public boolean has(String name) {
    return !values.getOrDefault(name, "").isEmpty();
  }

  public String text(String name, String otherwise) {
    return has(name) ? values.getOrDefault(name, "") : otherwise;
  }

  /** Whether the setting has this word, or a class of this simple name. */
  boolean is(String name, String word) {
    return simpleName(text(name, "")).equals(word);
  }

  /** A tab by default. One is hard to type, so \t stands for it. */
  String separator(String name) {
    String separator = text(name, "\t");
    if (separator.contains("\n") || separator.contains("\r")) {
      throw new IllegalArgumentException(name + " can't hold a line break.");
    }
    return separator.equals("\\t") ? "\t" : separator;
  }

  public int number(String name, int otherwise, int least) {
    if (!has(name)) {
      return otherwise;
    }
    String value = text(name, "").strip();
    if (!value.matches("\\d{1,9}") || Integer.parseInt(value) < least) {
      throw new IllegalArgumentException(
          "%s should be a whole number from %d, not '%s'.".formatted(name, least, value));
    }
    return Integer.parseInt(value);
  }

  /** Hadoop's users often give the largest number that there is. */
  long bytes(String name, long otherwise) {
    String value = text(name, Long.toString(otherwise)).strip();
    if (!value.matches("\\d+")) {
      throw new IllegalArgumentException(
          name + " should be a number of bytes, not '" + value + "'.");
    }
    return new BigInteger(value).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
  }

  public boolean flag(String name, boolean otherwise) {
    String value = text(name, Boolean.toString(otherwise)).strip();
    if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException(name + " should be true or false, not '" + value + "'.");
    }
    return Boolean.parseBoolean(value);
  }
}
