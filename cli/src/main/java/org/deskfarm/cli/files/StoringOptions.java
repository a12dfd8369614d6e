package org.deskfarm.cli.files;

import java.util.List;
import org.deskfarm.cli.command.ReadingOptions;
import org.deskfarm.cli.command.Size;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.put.EmptyRows;
import org.deskfarm.client.put.Links;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutReadings;
import org.deskfarm.client.put.PutReadings.Earlier;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code put} and {@code sync} share. */
final class StoringOptions {
  @Option(
      names = "--chunk-size",
      paramLabel = "SIZE",
      description = "From 1 byte to 256MiB. Default: 22MB.")
  private Size chunkSize = new Size(PutOptions.DEFAULT_CHUNK_SIZE);

  @Option(
      names = "--links",
      paramLabel = "follow|skip",
      description =
          "For a link that leads to something else that is being stored. Default: refuse it.")
  Links links = Links.REFUSE;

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
          "Such as 'paid DECIMAL(14,2), postcode VARCHAR'. Default: inferred from all rows.")
  private @Nullable String types;

  @Option(
      names = "--index",
      paramLabel = "COLUMNS",
      description =
          "Let queries find one value of these columns, such as policy_id, without reading the"
              + " rest.")
  private @Nullable String index;

  @Mixin private ReadingOptions reading = new ReadingOptions();

  /**
   * @throws IllegalArgumentException with a message for the user
   */
  PutOptions checked(boolean resume) {
    return PutOptions.forFiles(chunkSize.bytes(), resume).unpacking(!packedOnly).readAs(readings());
  }

  private TextOptions given() {
    return reading.checked().toBuilder()
        .addAllTypes(types == null ? List.of() : ColumnTypes.parse(types))
        .addAllIndexColumns(index == null ? List.of() : ColumnNames.listed("--index", index))
        .build();
  }

  private PutReadings readings() {
    if (keepOptions && dropOptions) {
      throw new IllegalArgumentException("give either --keep-options or --drop-options");
    }
    return new PutReadings(
        reading.given().isEmpty() && types == null && index == null ? null : given(),
        keepOptions ? Earlier.KEEP : dropOptions ? Earlier.DROP : Earlier.UNSAID);
  }

  /** Says how many rows the tables lack, and which option would keep them. */
  static void tell(Terminal terminal, EmptyRows empty) {
    if (empty.rows() > 0) {
      terminal.message(
          "queries and jobs leave out %s of only empty fields, in %s%s; --allow blanks keeps such rows"
              .formatted(
                  Units.count(empty.rows(), "row"),
                  empty.example(),
                  empty.files() > 1 ? " and " + Units.count(empty.files() - 1, "other file") : ""));
    }
  }
}
