package org.deskfarm.core.jobs.schedule;

import java.util.List;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;

/** One PC's output of a task, in figures, and its doubts. */
record Opinion(String peer, List<String> doubts, long records, long digest) {
  /** Times and numbers of processes differ from run to run. The 3 of "python3" is a name's. */
  private static final Pattern NUMBER = Pattern.compile("(?<!\\p{Alnum})\\d+");

  private static final Pattern DIGITS = Pattern.compile("\\d+");

  static Opinion of(String peer, TaskResult result) {
    TaskOutput output = result.getOutput();
    return new Opinion(
        peer,
        without(NUMBER, result.getDoubtsList()),
        output.getOutputRecords(),
        output.getLinesDigest()
            + output.getRunsList().stream().mapToLong(MapOutput::getDigest).sum());
  }

  int count() {
    return doubts.size();
  }

  boolean differs(Opinion other) {
    return digest != other.digest || records != other.records;
  }

  /** A PC that stops short for lack of one tool never gets to miss the script's optional ones. */
  boolean contradicts(Opinion other) {
    return differs(other) && !hasTheDoubtsOf(other) && !beats(other) && !other.beats(this);
  }

  boolean hasOnlySomeDoubtsOf(Opinion other) {
    return count() < other.count() && other.words().containsAll(words());
  }

  boolean hasTheDoubtsOf(Opinion other) {
    return words().equals(other.words());
  }

  private boolean beats(Opinion other) {
    return records == other.records
        ? hasOnlySomeDoubtsOf(other)
        : records > other.records && count() < other.count();
  }

  /** A job mustn't fail because a random map's warning names "thread7" or "pc12". */
  private List<String> words() {
    return without(DIGITS, doubts);
  }

  private static List<String> without(Pattern noise, List<String> doubts) {
    return doubts.stream().map(any -> noise.matcher(any).replaceAll("#")).sorted().toList();
  }
}
