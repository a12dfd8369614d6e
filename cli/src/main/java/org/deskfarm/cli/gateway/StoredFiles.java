package org.deskfarm.cli.gateway;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.deskfarm.client.Names;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.NamePattern;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.text.OptionWords;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** The cluster's files. Each request asks the leader, so none is stale or outlasts a right. */
final class StoredFiles implements Files {
  private final Names names;
  private final RangeReader reader;
  private final RecentManifests opened = new RecentManifests(System::nanoTime);

  private final Consumer<String> log;
  private final Set<TextOptions> remarked = ConcurrentHashMap.newKeySet();

  StoredFiles(Names names, RangeReader reader, Consumer<String> log) {
    this.log = log;
    this.names = names;
    this.reader = reader;
  }

  @Override
  public List<Entry> list(String folder) throws IOException, InterruptedException {
    List<Entry> entries = matches(folder, false);
    for (Entry entry : entries) {
      if (entry.getTable() && folder.equals(entry.getPath() + "/")) {
        throw S3Exception.invalid(
            "%s is a table, which has rows and no files. Read s3://%s%s"
                .formatted(entry.getPath(), Views.BUCKET, CsvTables.pathOf(entry.getPath())));
      }
    }
    return entries.stream()
        .filter(entry -> entry.getPath().startsWith(folder))
        .filter(entry -> entry.getPath().indexOf('/', folder.length()) < 0)
        .toList();
  }

  @Override
  public @Nullable Entry find(String path) throws IOException, InterruptedException {
    List<Entry> found = matches(path, true);
    if (found.stream().anyMatch(entry -> entry.getPath().startsWith(path + "/"))) {
      throw new IOException("the cluster's leader is too old for the gateway");
    }
    return found.stream().filter(entry -> entry.getPath().equals(path)).findAny().orElse(null);
  }

  @Override
  public long namings() throws IOException, InterruptedException {
    return names.find(Paths.ROOT).getFirst().getNaming().getSerial();
  }

  @Override
  public TextOptions readingOf(Entry file) throws IOException, InterruptedException {
    return open(file).getManifest().getReading();
  }

  @Override
  public void read(Entry file, long from, long to, RangeReader.Target target)
      throws IOException, InterruptedException {
    NamedFile named = open(file);
    remarkOnOptions(named);
    reader.read(named, from, to, target);
  }

  /** S3 can't tell its client how to read a file, so the user is told, once for each way. */
  private void remarkOnOptions(NamedFile file) {
    TextOptions reading = file.getManifest().getReading();
    if (OptionsInForce.any(reading) && remarked.add(reading)) {
      log.accept(
          "%s is served as it is stored, and its reader must apply `%s`. s3://%s%s has that done, and a header."
              .formatted(
                  file.getPath(),
                  OptionWords.of(reading),
                  Views.BUCKET,
                  CsvTables.pathFor(file.getPath(), reading)));
    }
  }

  private NamedFile open(Entry entry) throws IOException, InterruptedException {
    NamedFile known = opened.get(entry);
    if (known != null) {
      return known;
    }
    NamedFile file =
        names.open(entry.getPath()).getFilesList().stream()
            .filter(each -> speltAs(entry.getPath(), each.getPath()).equals(entry.getPath()))
            .filter(each -> PackedManifest.startOf(each.getManifest()) == entry.getStart())
            .findAny()
            .orElseThrow(() -> S3Exception.changed(entry.getPath() + " has just been replaced."));
    opened.put(entry, file);
    return file;
  }

  private List<Entry> matches(String path, boolean itself)
      throws IOException, InterruptedException {
    try {
      List<Entry> entries = itself ? names.find(path) : names.list(path);
      return entries.stream()
          .filter(entry -> !entry.getKeptState())
          .map(entry -> entry.toBuilder().setPath(speltAs(path, entry.getPath())).build())
          .toList();
    } catch (Refused refused) {
      if (refused.reason() == Reason.NOT_FOUND
          || (refused.reason() == Reason.INVALID && !isPlainName(path))) {
        return List.of();
      }
      throw refused;
    }
  }

  /** The leader answers with a path's accents as they are stored. S3's clients expect their own. */
  private static String speltAs(String asked, String stored) {
    if (stored.startsWith(asked)) {
      return stored;
    }
    List<String> given = Paths.names(asked);
    List<String> names = new ArrayList<>(Paths.names(stored));
    for (int at = 0; at < Math.min(given.size(), names.size()); at++) {
      if (Spellings.composed(given.get(at)).equals(Spellings.composed(names.get(at)))) {
        names.set(at, given.get(at));
      }
    }
    return "/" + String.join("/", names);
  }

  /** Otherwise the leader may refuse it as a bad name or pattern, which no file can have. */
  private static boolean isPlainName(String path) {
    try {
      return !NamePattern.isPattern(Paths.tidy(path));
    } catch (Refused _) {
      return false;
    }
  }
}
