package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever is restored, a user is charged once for each object that the catalogue keeps. */
final class TwinsTest {
  private static final List<String> FOLDERS = List.of("/book", "/book/a", "/book/b", "/other");
  private static final int STEPS = 60;

  private final TypedStore store = new TypedStore();
  private final List<ObjectRef> objects = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoredFileCountsOnce(int seed) {
    var random = new Random(seed);
    for (int step = 0; step < STEPS; step++) {
      String folder = FOLDERS.get(random.nextInt(FOLDERS.size()));
      String other = FOLDERS.get(random.nextInt(FOLDERS.size()));
      var copies = new SnapshotCopies(store.catalogue);
      try {
        switch (random.nextInt(12)) {
          case 0, 1 -> put(folder + "/" + step, 1 + random.nextInt(1_000));
          case 2, 3 -> store.run("ann snapshot " + folder);
          case 4 -> store.run("ann unsnapshot " + folder);
          case 5 -> store.run("ann mv " + folder + " " + other);
          case 6 -> store.run("ann " + (random.nextBoolean() ? "rm " : "purge ") + folder);
          case 7 -> store.run("ann restore " + folder + " " + other);
          case 8 -> store.run("ann empty " + folder);
          case 9 -> store.restart();
          default -> copies.apply(copies.decide(folder, "q", TypedStore.user("ann")));
        }
      } catch (Refused _) {
        // The name has nothing of that kind just now.
      }
      assertThat(UserAccount.of("ann", store.catalogue, Usage.NONE).total().size())
          .isEqualTo(
              objects.stream()
                  .filter(object -> store.catalogue.objects.contains(object.getId()))
                  .mapToLong(ObjectRef::getSize)
                  .sum());
    }
  }

  private void put(String path, int size) {
    var object =
        ObjectRef.newBuilder().setId(ObjectIds.first(1) + objects.size()).setSize(size).build();
    objects.add(object);
    var manifest = Manifest.newBuilder().setSize(size);
    manifest.addChunksBuilder().setObject(object).setLength(size);
    store.catalogue.holdings.add(object, ObjectPurpose.PUT, List.of());
    store.catalogue.names.attach(path, Inode.file("ann", 0, manifest.build()), "ann", false);
  }
}
