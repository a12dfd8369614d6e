package org.deskfarm.api;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A MapReduce job. Extend {@link LineJob}, {@link CsvJob} or {@link GeneratorJob} with a public
 * class that has a public constructor without arguments.
 *
 * <p>A job declares, as its own fields, the records that its maps send to its reducers:
 *
 * <pre>{@code
 * private final TextField region = groupBy().textField();
 * private final DateField day = sortBy().dateField();
 * private final LongField cents = value().longField();
 * }</pre>
 *
 * <p>A job that declares none has no reducers, and its maps write to {@link Emitter#output}.
 *
 * <p>Each task sees what a new process would, so a job may keep state in any of its fields.
 */
public abstract sealed class Job permits LineJob, CsvJob, GeneratorJob {
  final Schema schema = new Schema();
  final Map<String, Counter> counters = new ConcurrentHashMap<>();
  @Nullable Environment environment;

  Job() {}

  /**
   * Called once before a task's first record, and once on the submitting machine, so that a bad
   * parameter is refused before the job starts. Parameters can be read from here on.
   */
  public void setUp() throws Exception {}

  /**
   * The parameters that only the reduce reads, such as a valuation date. Kept state stays good when
   * they change. So {@link #setUp}, the map and the combiner fail if they ask for one: read them
   * from {@link #setUpReduce} on. Called before {@code setUp}; none by default.
   */
  public Set<String> reduceParameters() {
    return Set.of();
  }

  /** Called after {@link #setUp} in each reduce, and on the submitting machine. */
  public void setUpReduce() throws Exception {}

  /** Called for each group, in key order. By default it writes each record as a line, with tabs. */
  public void reduce(Group group, Output out) throws Exception {
    while (group.next()) {
      schema.write(group, out);
    }
  }

  /**
   * The names of the output's columns, which are kept with it, so that it can be read as CSV. The
   * job itself writes no header. Called after {@link #setUp}; none by default.
   */
  public List<String> outputColumns() {
    return List.of();
  }

  /** Called after a map's last record. */
  public void finishMap(Emitter out) throws Exception {}

  /** Called after a reducer's last group, even if it had none. */
  public void finishReduce(Output out) throws Exception {}

  /**
   * Declares a leading part of the key that alone chooses the reducer, so that several groups reach
   * the same one, next to each other. Without it, the whole key chooses.
   */
  protected final Fields partitionBy() {
    return new Fields(schema, Schema.Role.PARTITION);
  }

  /** Declares a part of the key. Records with equal keys form a group. */
  protected final Fields groupBy() {
    return new Fields(schema, Schema.Role.GROUP);
  }

  /** Declares a field by which the records of a group are sorted. */
  protected final Fields sortBy() {
    return new Fields(schema, Schema.Role.SORT);
  }

  /** As {@link #sortBy}, with the largest first. */
  protected final NumberFields sortDescendingBy() {
    return new NumberFields(schema, Schema.Role.SORT, true);
  }

  /** Declares a field that is only carried along. */
  protected final Fields value() {
    return new Fields(schema, Schema.Role.VALUE);
  }

  /**
   * Declares a value that only the combiner sets, such as how many records it has folded in. The
   * job's records are then folded only in kept state, and other runs pay nothing for the combiner.
   * That suits a job whose keys seldom repeat within one map.
   */
  protected final CombinerField combinerField() {
    return schema.addCombinerField();
  }

  protected final Counter counter(String name) {
    return counters.computeIfAbsent(name, unused -> new Counter());
  }

  /** A parameter that must be given. */
  protected final String parameter(String name) {
    String value = environment().parameter(name);
    if (value == null) {
      throw new IllegalArgumentException("The job needs the parameter '" + name + "'.");
    }
    return value;
  }

  protected final String parameter(String name, String otherwise) {
    String value = environment().parameter(name);
    return value == null ? otherwise : value;
  }

  protected final long longParameter(String name, long otherwise) {
    String value = parameter(name, Long.toString(otherwise));
    try {
      return Long.parseLong(value);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "The parameter '" + name + "' must be a whole number, not '" + value + "'.", e);
    }
  }

  protected final double doubleParameter(String name, double otherwise) {
    String value = parameter(name, Double.toString(otherwise));
    try {
      return Double.parseDouble(value);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "The parameter '" + name + "' must be a number, not '" + value + "'.", e);
    }
  }

  /** Says what the task is doing. A long computation calls it now and then, to show it is alive. */
  protected final void status(String line) {
    environment().status(line);
  }

  /**
   * Says how much of this task is done, from 0 to 1, where the input that it has read doesn't tell.
   * Like {@link #status}, it shows that the task is alive.
   */
  protected void reportProgress(double fraction) {
    environment().progress(fraction);
  }

  private Environment environment() {
    if (environment == null) {
      throw new IllegalStateException(
          "Parameters and status are available from setUp onwards, not in the constructor.");
    }
    return environment;
  }
}
