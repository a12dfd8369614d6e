package org.deskfarm.cli.jobs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.SplittingOptions;
import org.deskfarm.client.JavaJob;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm run}. */
@Command(
    name = "run",
    footer = SplittingOptions.ERRORS_HELP,
    description = "Run a Java job, and wait for its commit.",
    customSynopsis = {
      "deskfarm run risk --input REMOTE --output REMOTE [OPTIONS]",
      "       deskfarm run --jar JAR --class NAME --input REMOTE --output REMOTE"
    })
public final class RunCommand extends SubmitCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "risk", description = "The nightly risk job.")
  private @Nullable String example;

  @Option(
      names = "--jar",
      paramLabel = "JAR",
      description = "A jar with the job and its libraries.")
  private @Nullable Path jar;

  @Option(
      names = "--class",
      paramLabel = "NAME",
      description = "The job's class, with its package.")
  private @Nullable String className;

  @Override
  public Integer call() throws IOException, InterruptedException, InvalidJobException {
    return shipAndSubmit();
  }

  @Override
  int submitWith(Shipping shipping) throws IOException, InterruptedException, InvalidJobException {
    try {
      for (String file : files) {
        shipping.add(file, false);
      }
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
    return run(program(shipping.files()), shipping);
  }

  private int run(JavaJob program, Shipping shipping) throws IOException, InterruptedException {
    SubmitJob job = complete(program.toSubmit());
    try {
      program.check(job);
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
    return submit(
        job.hasIncremental()
            ? job.toBuilder()
                .setIncremental(
                    job.getIncremental().toBuilder().setFolds(program.shape().combines()))
                .build()
            : job,
        shipping);
  }

  private JavaJob program(List<ShippedFile> shipped) throws IOException, InvalidJobException {
    if (example == null && jar != null && className != null) {
      require(
          shipped.stream().noneMatch(file -> file.getName().equals(JavaJob.JAR)),
          "a task knows the job's own jar as " + JavaJob.JAR + "; rename the other with FILE#NAME");
      return JavaJob.inspect(jar, shipped, className, parameters());
    }
    require(
        "risk".equals(example) && jar == null && className == null,
        "name the job: either `risk`, or both --jar and --class");
    require(shipped.isEmpty(), "the risk job reads no --files");
    require(parameters().isEmpty(), "the risk job has no parameters");
    return Examples.risk(parameters());
  }
}
