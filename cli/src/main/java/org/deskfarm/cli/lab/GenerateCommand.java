package org.deskfarm.cli.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Size;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.files.TransferProgress;
import org.deskfarm.cli.jobs.Examples;
import org.deskfarm.cli.jobs.Waiting;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.engine.job.InvalidJobException;
import org.deskfarm.examples.Claims;
import org.deskfarm.format.wire.SubmitJob;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm gen}. */
@Command(name = "gen", description = "Generate test data.")
public final class GenerateCommand extends Subcommand {
  private static final long LEAST_BYTES = 1_000;
  private static final long MOST_BYTES = 1_000_000_000_000_000L;

  @Command(name = "claims", description = "Generate claim transactions, as input for the risk job.")
  int claims(
      @Parameters(paramLabel = "DIR", description = "A new folder.") String folder,
      @Option(
              names = "--size",
              defaultValue = "1GB",
              paramLabel = "SIZE",
              description = "Default: 1GB.")
          Size size,
      @Option(
              names = "--seed",
              defaultValue = "1",
              paramLabel = "N",
              description = "The same seed and size give the same bytes. Default: 1.")
          long seed,
      @Option(names = "--remote", description = "DIR is in the store, and the peers generate it.")
          boolean remote)
      throws IOException, InterruptedException, InvalidJobException {
    require(
        size.bytes() >= LEAST_BYTES && size.bytes() <= MOST_BYTES,
        "--size must be from 1kB to 1000TB");
    if (remote) {
      return generateInStore(folder, size.bytes(), seed);
    }
    try (var progress = new TransferProgress(terminal(), "gen")) {
      ClaimFiles.write(Path.of(folder), size.bytes(), seed, progress);
    }
    String files = Units.count(Claims.files(size.bytes()), "file");
    terminal().message("wrote " + folder + ": " + files + ", " + Units.bytes(size.bytes()));
    return ExitStatus.DONE;
  }

  private int generateInStore(String folder, long size, long seed)
      throws IOException, InterruptedException, InvalidJobException {
    SubmitJob job =
        Examples.generateClaims(Map.of("size", Long.toString(size), "seed", Long.toString(seed)))
            .toSubmit()
            .setOutput(folder)
            .setMaps(Claims.files(size))
            .setReducers(0)
            .setPartSuffix(".csv")
            .build();
    try (Cluster cluster = connect()) {
      return new Waiting().await(terminal(), cluster.jobs(), cluster.jobs().submit(job));
    }
  }
}
