package org.deskfarm.engine.job;

import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.DivisibleGroups;
import org.deskfarm.api.Environment;
import org.deskfarm.api.GeneratorJob;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.Job;
import org.deskfarm.api.Output;
import org.deskfarm.api.PureMap;
import org.deskfarm.api.Schema;
import org.deskfarm.api.Summary;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.shuffle.RecordLayout;
import org.deskfarm.format.wire.RecordKind;
import org.jspecify.annotations.Nullable;

/** One task's instance of a job, set up and ready. */
final class LoadedJob extends Environment {
  final Job job;
  final Schema schema;

  private final Map<String, String> parameters;
  private final TaskContext context;

  private final Set<String> reduceParameters;
  private boolean reducing;
  private int combinerFields;

  private LoadedJob(
      Job job, Map<String, String> parameters, Collection<String> forReduces, TaskContext context)
      throws Exception {
    reduceParameters = new TreeSet<>(job.reduceParameters());
    reduceParameters.addAll(forReduces);
    this.job = job;
    this.parameters = parameters;
    this.context = context;
    schema = start(job);
  }

  static LoadedJob load(
      ClassLoader loader, String className, Map<String, String> parameters, TaskContext context)
      throws InvalidJobException {
    return load(loader, className, parameters, List.of(), context);
  }

  /**
   * {@code forReduces} names parameters that are the reduce's alone, besides those that the job
   * does.
   */
  static LoadedJob load(
      ClassLoader loader,
      String className,
      Map<String, String> parameters,
      Collection<String> forReduces,
      TaskContext context)
      throws InvalidJobException {
    Job job = construct(loader, className);
    try {
      return new LoadedJob(job, parameters, forReduces, context);
    } catch (TaskException e) {
      throw e;
    } catch (Exception | LinkageError e) {
      throw new InvalidJobException(className + ".setUp threw " + Thrown.describe(e), e);
    }
  }

  /** From here on the job may read every parameter. */
  void setUpReduce() throws InvalidJobException {
    reducing = true;
    try {
      job.setUpReduce();
    } catch (TaskException e) {
      throw e;
    } catch (Exception | LinkageError e) {
      throw new InvalidJobException(
          job.getClass().getName() + ".setUpReduce threw " + Thrown.describe(e), e);
    }
  }

  /** For records that may be folded: as kept state, or by maps of a clustered table. */
  void includeCombinerFields() {
    schema.includeCombinerFields();
    combinerFields = schema.combinerFields();
  }

  JobShape shape() {
    return new JobShape(
        job instanceof CsvJob ? RecordKind.CSV_ROWS : RecordKind.LINES,
        !(job instanceof GeneratorJob),
        schema.size() > 0,
        job instanceof IndependentKeys && !finishesReduces(),
        job instanceof DivisibleGroups,
        finishesReduces(),
        schema.partitionFields() == schema.groupFields(),
        job instanceof PureMap,
        job instanceof Combiner,
        List.copyOf(reduceParameters),
        List.copyOf(job.outputColumns()));
  }

  /** What {@code finishReduce} writes would come once for each range, not once for each part. */
  private boolean finishesReduces() {
    try {
      return job.getClass().getMethod("finishReduce", Output.class).getDeclaringClass()
          != Job.class;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(e);
    }
  }

  RecordLayout layout() {
    List<RecordLayout.Type> types = new ArrayList<>();
    for (int index = 0; index < schema.size(); index++) {
      types.add(schema.isBytes(index) ? RecordLayout.Type.TEXT : RecordLayout.Type.NUMBER);
    }
    types.addAll(Collections.nCopies(combinerFields, RecordLayout.Type.NUMBER));
    return new RecordLayout(
        types, schema.partitionFields(), schema.groupFields(), schema.sortFields());
  }

  static Summary summary(byte[] content) {
    return summaryOver(content);
  }

  static byte[] content(Summary summary) {
    return added(summary);
  }

  void reportCounters() {
    counters(job).forEach((name, counter) -> context.count(name, counter.value()));
  }

  @Override
  protected Map<String, String> parameters() {
    return parameters;
  }

  @Override
  protected @Nullable String parameter(String name) {
    if (!reducing && reduceParameters.contains(name)) {
      throw new IllegalStateException(
          "The parameter '"
              + name
              + "' is the reduce's alone, so setUp, the map and the combiner can't read it. Read it"
              + " in setUpReduce.");
    }
    return parameters.get(name);
  }

  @Override
  protected void status(String line) {
    context.status(line);
  }

  @Override
  protected void progress(double fraction) {
    context.reportedProgress(fraction);
  }

  private static Job construct(ClassLoader loader, String name) throws InvalidJobException {
    try {
      Class<?> type = Class.forName(name, false, loader);
      if (!Job.class.isAssignableFrom(type)) {
        throw new InvalidJobException(
            name + " is not a job: it must extend LineJob, CsvJob or GeneratorJob.", null);
      }
      return type.asSubclass(Job.class).getConstructor().newInstance();
    } catch (ClassNotFoundException e) {
      throw new InvalidJobException("The job's jar has no class " + name + ".", e);
    } catch (InvocationTargetException | ExceptionInInitializerError e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new InvalidJobException(
          "Constructing " + name + " threw " + Thrown.describe(cause), cause);
    } catch (ReflectiveOperationException e) {
      throw new InvalidJobException(
          name
              + " must be public and not abstract, with a public constructor that takes no"
              + " arguments. If it is nested, it must be static.",
          e);
    } catch (LinkageError e) {
      throw new InvalidJobException(
          name
              + " can't be loaded: "
              + e
              + ". Build it for Java 25 or older, in one jar with the"
              + " libraries that it uses.",
          e);
    }
  }
}
