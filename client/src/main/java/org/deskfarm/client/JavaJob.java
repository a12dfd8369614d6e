package org.deskfarm.client;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.engine.job.JobInspector;
import org.deskfarm.engine.job.JobInspector.Inspection;
import org.deskfarm.engine.job.JobShape;
import org.deskfarm.engine.shipped.ShippedFiles;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.SubmitJob;

/** A job class in a local jar, checked and ready to submit. */
public record JavaJob(
    Path jar,
    List<ShippedFile> files,
    String className,
    Map<String, String> parameters,
    Inspection inspection) {
  /** What the jar is called in a task's working folder. */
  public static final String JAR = "job.jar";

  public static JavaJob inspect(Path jar, String className, Map<String, String> parameters)
      throws InvalidJobException {
    return inspect(jar, List.of(), className, parameters);
  }

  /** With local files for each task's working folder. Those named *.jar join its class path. */
  public static JavaJob inspect(
      Path jar, List<ShippedFile> files, String className, Map<String, String> parameters)
      throws InvalidJobException {
    List<Path> libraries =
        files.stream()
            .filter(file -> file.getName().endsWith(".jar"))
            .map(file -> Path.of(file.getPath()))
            .toList();
    Inspection inspection =
        JobInspector.inspect(
            jar,
            libraries,
            className,
            parameters,
            folder -> ShippedFiles.installLocal(files, folder));
    return new JavaJob(jar, files, className, parameters, inspection);
  }

  public JobShape shape() {
    return inspection.shape();
  }

  /** Throws IllegalArgumentException if the options don't suit this kind of job. */
  public void check(SubmitJob job) {
    if (shape().takesInput() && job.getInputsCount() == 0) {
      throw new IllegalArgumentException("--input is missing");
    } else if (!shape().takesInput() && (job.getInputsCount() > 0 || job.getMaps() <= 0)) {
      throw new IllegalArgumentException(
          "this job generates its data: give it --maps, and no --input");
    } else if (!shape().hasReducer() && job.getReducers() != 0) {
      throw new IllegalArgumentException("this job has no reducer, so --reducers must be 0");
    }
  }

  /** A submit with the program filled in. It lacks only the input and the output. */
  public SubmitJob.Builder toSubmit() {
    SubmitJob.Builder submit = Jobs.newSubmit(className.substring(className.lastIndexOf('.') + 1));
    submit.addShipped(ShippedFile.newBuilder().setName(JAR).setPath(jar.toString()));
    submit.addAllShipped(files);
    submit.addAllOutputColumns(shape().outputColumns());
    submit.setIndependentKeys(shape().independentKeys());
    submit.setEvenPartitions(shape().evenPartitions()).setPureMap(shape().pureMap());
    submit
        .getProgramBuilder()
        .setJava(inspection.toProgram(className))
        .setRecords(shape().records())
        .setDivisibleGroups(shape().divisibleGroups())
        .putAllParameters(parameters)
        .addAllReduceParameters(shape().reduceParameters());
    if (!shape().hasReducer()) {
      return submit.setReducers(0);
    }
    // A total or a top ten from finishReduce is only whole if one reducer saw every key.
    return shape().finishesReduces() ? submit.setReducers(1) : submit;
  }
}
