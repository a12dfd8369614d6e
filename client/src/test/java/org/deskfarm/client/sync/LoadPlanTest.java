package org.deskfarm.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.deskfarm.client.put.Links;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutReadings;
import org.deskfarm.format.wire.LoadedFile;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LoadPlanTest {
  @TempDir Path folder;

  @Test
  @KnownBug(
      slug = "old_table_still_ignores_corrected_option",
      rank = Rank.MISREAD_INPUT,
      summary =
          "The first `sync` into a table that 0.6.0 loaded takes its own reading options for those"
              + " of the loaded files, so it doesn't reload them for a corrected option. Sync once"
              + " with the old options first.",
      failsWith = "the files to be reloaded")
  void aFileWhoseOptionsWereNotNotedIsReloadedForOthers() throws Exception {
    Files.writeString(folder.resolve("a.csv"), "day\n01/02/2027\n");
    SourceListing listing = new LocalFolder(folder, Links.REFUSE).list();
    LoadedFile loaded = plan(Map.of(), listing, "MM/dd/yyyy").entry(listing.files.getFirst());
    LoadedFile earlier = loaded.toBuilder().setNumber(1).clearOptions().clearPlace().build();

    LoadPlan again = plan(Map.of("a.csv", earlier), listing, "dd/MM/yyyy");
    assertThat(again.dueOf(again.steps.keySet())).as("the files to be reloaded").hasSize(1);
  }

  private static LoadPlan plan(Map<String, LoadedFile> loaded, SourceListing listing, String dates)
      throws Exception {
    var reading = TextOptions.newBuilder().setDateFormat(dates).build();
    var options =
        new SyncOptions(
            PutOptions.DEFAULT.readAs(new PutReadings(reading, PutReadings.Earlier.UNSAID)),
            SyncOptions.Missing.KEEP,
            Set.of(),
            Set.of(),
            true,
            false,
            SyncUnit.DAYS,
            SyncOptions.Part.ALL,
            Duration.ZERO);
    return new LoadPlan("/t", loaded, "/source/", listing, options, true);
  }
}
