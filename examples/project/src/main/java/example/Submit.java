package example;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.client.Deskfarm;
import org.deskfarm.client.JobReport;
import org.deskfarm.client.JobRun;

/** Takes a profile, the job's jar and a local file, and prints the lengths of the file's lines. */
public final class Submit {
  private Submit() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (Deskfarm farm = Deskfarm.connect(Path.of(arguments[0]))) {
      farm.replace(Path.of(arguments[2]), "/example/lines");
      JobRun run = JobRun.of(Path.of(arguments[1]), Lengths.class.getName());
      long job = farm.submit(run.input("/example/lines").output("/example/lengths").replace());
      JobReport report = farm.await(job);
      if (!report.committed()) {
        throw new IOException(report.failure());
      }
      farm.read("/example/lengths", System.out);
    }
  }
}
