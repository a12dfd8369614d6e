package org.deskfarm.cli.jobs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.deskfarm.client.JavaJob;
import org.deskfarm.engine.job.InvalidJobException;

/** The example jobs, whose jar travels through the store like any user's. */
public final class Examples {
  private static final String JAR_PROPERTY = "deskfarm.examples";

  private Examples() {}

  public static JavaJob risk(Map<String, String> parameters)
      throws IOException, InvalidJobException {
    return JavaJob.inspect(jar(), "org.deskfarm.examples.RiskJob", parameters);
  }

  public static JavaJob generateClaims(Map<String, String> parameters)
      throws IOException, InvalidJobException {
    return JavaJob.inspect(jar(), "org.deskfarm.examples.GenerateClaims", parameters);
  }

  public static Path jar() throws IOException {
    String jar = System.getProperty(JAR_PROPERTY);
    if (jar == null) {
      throw new IOException("the launcher did not set " + JAR_PROPERTY + " to the examples' jar");
    }
    return Path.of(jar);
  }
}
