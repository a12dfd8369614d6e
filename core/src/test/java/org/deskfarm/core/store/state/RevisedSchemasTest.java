package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.Random;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.StoreRecord;
import org.junit.jupiter.api.Test;

final class RevisedSchemasTest {
  private static final FileVerdict OLD = FileVerdict.newBuilder().setDelimiter(',').build();
  private static final FileVerdict NEW = OLD.toBuilder().addTotalLines(9).build();

  /** Wherever a file is by now, only its owner renews its schema, once, and it stays that file. */
  @Test
  void anOutdatedSchemaIsReplacedAndNothingElseChanges() {
    var random = new Random(1);
    for (int round = 0; round < 100; round++) {
      boolean judged = random.nextBoolean();
      var old = Manifest.newBuilder().setColumns(ByteString.copyFromUtf8("old"));
      old.setSummary(judged ? FileSummary.newBuilder().setVerdict(OLD) : FileSummary.newBuilder());
      if (random.nextBoolean()) {
        old.getUnpackedBuilder().setSummary(old.getSummary());
      }
      var store = new TypedStore();
      store.catalogue.names.attach("/t/a", Inode.file("ann", 0, old.build()), "ann", false);
      store.run("ann share /t bob", "ann snapshot /t", "ann share /t@q bob");
      int fate = random.nextInt(5);
      String[] departures = {"ann rm /t/a", "ann purge /t/a", "ann mv /t/a /moved"};
      if (fate < departures.length) {
        store.run(departures[fate]);
      }
      String path = fate == 4 ? "/t/a" : "/t@q/a";
      long version = find(store).version();

      keep(store, "bob", path, "a reader's");
      assertThat(find(store).manifest()).isEqualTo(old.build());
      keep(store, "ann", path, "new");
      keep(store, "ann", path, "a second");
      store.restart();

      Manifest now = find(store).manifest();
      assertThat(now.getColumns().toStringUtf8()).isEqualTo("new");
      assertThat(Judgements.isCurrent(now)).isTrue();
      assertThat((now.hasUnpacked() ? now.getUnpacked() : now).getSummary().getVerdict())
          .isEqualTo(judged ? NEW : FileVerdict.getDefaultInstance());
      assertThat(find(store).version()).isEqualTo(version);
    }
  }

  private static Inode find(TypedStore store) {
    return Objects.requireNonNull(store.catalogue.names.findReadable("/t@q/a"));
  }

  private static void keep(TypedStore store, String user, String path, String columns) {
    var record = StoreRecord.newBuilder();
    record
        .getKeepSchemasBuilder()
        .addFilesBuilder()
        .setPath(path)
        .setStart(find(store).packed().start())
        .setColumns(ByteString.copyFromUtf8(columns))
        .setSummary(FileSummary.newBuilder().setVerdict(NEW));
    var _ = store.catalogue.apply(record.build(), TypedStore.user(user), 1_000);
  }
}
