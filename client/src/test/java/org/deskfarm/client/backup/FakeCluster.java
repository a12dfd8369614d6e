package org.deskfarm.client.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.client.backup.BackupRun.Extra;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.state.Eras;
import org.deskfarm.core.store.state.Restoration;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.BackupHead;
import org.deskfarm.format.wire.BackupNote;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Era;
import org.deskfarm.format.wire.ErasFact;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StorePart;
import org.deskfarm.net.Authority;
import org.deskfarm.net.CatalogueSeal;
import org.deskfarm.net.SealOpener;
import org.jspecify.annotations.Nullable;

/** Files of one sealed object each, in the top folder. */
final class FakeCluster implements BackupSource {
  final Map<String, Long> files = new TreeMap<>();
  boolean holdersAway;
  boolean restoring;
  Runnable beforeFetch = () -> {};

  private final CatalogueSeal seal;
  private final SealOpener opener;
  private final byte[] key = new byte[32];
  private final Map<Long, ByteBuffer> objects = new HashMap<>();
  private final ErasFact.Builder eras = ErasFact.newBuilder().addBegun(Era.newBuilder().setMark(1));
  private int moments;

  FakeCluster(long seed) {
    Authority authority = Authority.create();
    seal = new CatalogueSeal(authority.issue(new Identity(Identity.Role.ADMIN, "admin")));
    opener = SealOpener.ofBackups(authority);
    new Random(seed).nextBytes(key);
  }

  /** Leaves only a file for each of these objects. The others stay, as if in the trash. */
  FakeCluster holding(long... ids) throws IOException {
    files.clear();
    for (long id : ids) {
      if (!objects.containsKey(id)) {
        var buffer = new ObjectBuffer(200);
        var writer = new ObjectWriter(id, key, buffer);
        writer.write(new byte[] {1, 2, 3}, 0, 3);
        writer.endSection();
        writer.finish();
        objects.put(id, buffer.bytes());
      }
      files.put("file" + id, id);
    }
    eras.setCommits(eras.getCommits() + 1);
    return this;
  }

  void purge(long id) {
    files.values().remove(id);
    objects.remove(id);
  }

  void recoverWithout(int commits) {
    eras.setCommits(eras.getCommits() - commits);
    eras.addBegun(Era.newBuilder().setMark(eras.getBegunCount() + 1).setCommits(eras.getCommits()));
  }

  /** One operation at a time, so that they always come in the same order. */
  BackupRun.Done backUp(Share share, Path folder, Path memory, Extra... extras)
      throws IOException, InterruptedException {
    return new BackupRun(this, seal, share, folder, memory, 1).run(Set.of(extras), (_, _) -> {});
  }

  OpenBackup open(Share share, Path folder, @Nullable String moment) throws IOException {
    return new OpenBackup(share, folder, opener, moment);
  }

  @Override
  public BackupSource.Taken take() {
    var part = StorePart.newBuilder();
    part.addFactsBuilder().getNodeBuilder().setChildren(files.size());
    files.forEach(
        (name, id) -> {
          var file =
              Manifest.newBuilder()
                  .setKey(ByteString.copyFrom(key))
                  .addChunks(Chunk.newBuilder().setObject(ref(id)));
          part.addFactsBuilder()
              .getNodeBuilder()
              .setName(name)
              .setManifest(file.build().toByteString());
        });
    var head =
        BackupHead.newBuilder().setVersion(Restoration.VERSION).setTimeMillis(1000L * ++moments);
    return new BackupSource.Taken(
        new Moment(head.build(), List.of(part.build().toByteString())),
        new BackupSource.History(Eras.of(eras.build()), eras.getBegunCount() > 1, restoring),
        0);
  }

  @Override
  public void note(BackupNote note) {}

  @Override
  public List<ObjectRef> known(Collection<Long> ids) {
    return ids.stream().filter(objects::containsKey).map(this::ref).toList();
  }

  @Override
  public @Nullable ByteBuffer fetch(ObjectRef object, ChunkCheck check, boolean patiently) {
    beforeFetch.run();
    ByteBuffer bytes = objects.get(object.getId());
    return holdersAway || bytes == null ? null : bytes.duplicate();
  }

  private ObjectRef ref(long id) {
    return ObjectRef.newBuilder()
        .setId(id)
        .setSize(requireNonNull(objects.get(id)).remaining())
        .build();
  }
}
