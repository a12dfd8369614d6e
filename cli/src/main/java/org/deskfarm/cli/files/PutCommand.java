package org.deskfarm.cli.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.ReadingOptions;
import org.deskfarm.cli.command.Size;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.put.Links;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutReadings;
import org.deskfarm.client.put.PutReadings.Earlier;
import org.deskfarm.client.put.PutResult;
import org.deskfarm.client.put.PutSource;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm put}. */
@Command(
    name = "put",
    description = {
      "Store a file or folder.",
      "It appears whole or not at all, once every chunk has three synced copies.",
      "Options for reading, such as --encoding, stay with the files; no byte is changed."
    })
public final class PutCommand extends Subcommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "LOCAL",
      description = "A file, a folder, or - for standard input.")
  private String local = "";

  @Parameters(
      index = "1",
      paramLabel = "REMOTE",
      description = "What it will be called. A file goes into a REMOTE that ends in a slash.")
  private String remote = "";

  @Option(
      names = "--chunk-size",
      paramLabel = "SIZE",
      description = "From 1 byte to 256MiB. Default: 22MB.")
  private Size chunkSize = new Size(PutOptions.DEFAULT_CHUNK_SIZE);

  @Option(
      names = "--resume",
      description = "Carry on an interrupted put, without sending again what arrived.")
  private boolean resume;

  @Option(
      names = "--replace",
      description = "Swap what has the name for this, in one step. The old one goes to the trash.")
  private boolean replace;

  @Option(
      names = "--links",
      paramLabel = "follow|skip",
      description = "For a link that leads to something else in the same put. Default: refuse it.")
  private Links links = Links.REFUSE;

  @Option(
      names = "--packed-only",
      description = "Don't store a gzip, zip or zstd file's text too. One map then reads it all.")
  private boolean packedOnly;

  @Option(
      names = "--keep-options",
      description = "Keep the options for reading that the replaced or fetched files had.")
  private boolean keepOptions;

  @Option(
      names = "--drop-options",
      description = "Have only the options for reading that are given here.")
  private boolean dropOptions;

  @Option(
      names = "--types",
      paramLabel = "LIST",
      description =
          "Such as 'paid DECIMAL(14,2), postcode VARCHAR'. Default: judged from all rows.")
  private @Nullable String types;

  @Option(
      names = "--index",
      paramLabel = "COLUMNS",
      description =
          "Let queries find one value of these columns, such as policy_id, without reading the"
              + " rest.")
  private @Nullable String index;

  @Mixin private ReadingOptions reading = new ReadingOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PutOptions options =
        checked(() -> PutOptions.forFiles(chunkSize.bytes(), resume))
            .replacing(replace)
            .unpacking(!packedOnly)
            .readAs(readings());
    require(!local.isEmpty(), "LOCAL is empty");
    PutSource source =
        local.equals("-") ? PutSource.of(System.in) : PutSource.of(Path.of(local), links);
    require(!resume || source.isRepeatable(), "--resume needs a file or folder, not a stream");
    String target = target(source);
    source
        .skippedLinks()
        .forEach(
            link ->
                terminal()
                    .message("skipped " + link + ", which leads to what the put has already"));
    try (Cluster cluster = connect();
        var progress = new TransferProgress(terminal(), "put")) {
      PutResult put = cluster.store().put(source, target, options, progress);
      terminal()
          .message(
              "put "
                  + target
                  + ": "
                  + Units.count(put.files(), "file")
                  + ", "
                  + Units.bytes(put.bytes())
                  + remark(put));
    }
    return ExitStatus.DONE;
  }

  private TextOptions given() {
    return reading.checked().toBuilder()
        .addAllTypes(types == null ? List.of() : ColumnTypes.parse(types))
        .addAllIndexColumns(index == null ? List.of() : ColumnNames.listed("--index", index))
        .build();
  }

  private PutReadings readings() {
    require(!(keepOptions && dropOptions), "give either --keep-options or --drop-options");
    return new PutReadings(
        reading.given().isEmpty() && types == null && index == null ? null : checked(this::given),
        keepOptions ? Earlier.KEEP : dropOptions ? Earlier.DROP : Earlier.UNSAID);
  }

  private String target(PutSource source) throws IOException {
    try {
      return source.nameAt(remote, replace);
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }

  private static String remark(PutResult put) {
    if (put.unchanged()) {
      return "; the same is stored already, and stays";
    }
    return put.resumedBytes() == 0
        ? ""
        : "; " + Units.bytes(put.resumedBytes()) + " had already arrived";
  }
}
