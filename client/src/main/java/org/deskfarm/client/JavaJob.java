package org.deskfarm.client;

import java.nio.file.Path;
import java.util.Map;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.engine.job.JobInspector;
import org.deskfarm.engine.job.JobInspector.Inspection;
import org.deskfarm.engine.job.JobShape;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.SubmitJob;

/** A job class in a local jar, checked and ready to submit. */
public record JavaJob(
    Path jar, String className, Map<String, String> parameters, Inspection inspection) {
  public static JavaJob inspect(Path jar, String className, Map<String, String> parameters)
      throws InvalidJobException {
    return new JavaJob(
        jar,
        className,
        parameters,
        JobInspector.inspect(jar, className, parameters, JobInspector.Provider.NOTHING));
  }

  public JobShape shape() {
    return inspection.shape();
  }

  /** A submit with the program filled in. It lacks only the input and the output. */
  public SubmitJob.Builder toSubmit() {
    SubmitJob.Builder submit = Jobs.newSubmit(className.substring(className.lastIndexOf('.') + 1));
    submit.addShipped(ShippedFile.newBuilder().setName("job.jar").setPath(jar.toString()));
    submit.setIndependentKeys(shape().independentKeys());
    submit
        .getProgramBuilder()
        .setJava(inspection.toProgram(className))
        .setRecords(shape().records())
        .putAllParameters(parameters);
    return shape().hasReducer() ? submit : submit.setReducers(0);
  }
}
