package org.deskfarm.lab.sim.trial;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.UserQuota;
import org.deskfarm.format.wire.UserUsage;

/**
 * Several PCs sync into one folder, which another reads, while an administrator moves their user's
 * quota.
 */
final class SyncTraffic implements Users {
  private static final int LOADERS = 3;
  private static final int DAYS = 4;
  private static final int FILES_PER_DAY = 3;
  private static final long LARGEST_QUOTA = 800L * Contents.RECORD_BYTES;

  private final Office office;
  private final RandomGenerator random;
  private int busy;
  private boolean stopped;

  SyncTraffic(Office office) {
    this.office = office;
    random = office.timeline.random().split();
    var _ = new Administrator(office, () -> stopped);
    for (int loader = 0; loader < LOADERS; loader++) {
      start(new User(office), 1_500, this::sync);
    }
    start(new User(office), 400, (user, done) -> user.read(MergeModel.FOLDER, done));
    start(
        new User(office),
        10_000,
        (user, done) ->
            user.change(
                StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.newBuilder().setPath("/")),
                done));
    start(
        new User(office, new Identity(Identity.Role.ADMIN, "it")),
        10_000,
        (user, done) ->
            user.change(
                AccessRequest.newBuilder()
                    .setSetQuota(
                        UserQuota.newBuilder()
                            .setUser(User.NAME)
                            .setBytes(random.nextLong(LARGEST_QUOTA))),
                done));
  }

  @Override
  public void stop() {
    stopped = true;
  }

  @Override
  public boolean finished() {
    return busy == 0;
  }

  @Override
  public void afterFaults() {
    var user = new User(office);
    UserUsage usage =
        user.<Reply>await(
                "the usage was listed",
                done -> user.ask(StoreRequest.newBuilder().setListUsage(true), done))
            .getStore()
            .getUsage()
            .getUsers(0);
    office.trace.require(
        usage.getFiles() + usage.getTrash() == office.ledger.merges.bytes(),
        "the leader miscounts:",
        usage);
  }

  private void start(User user, long longestPause, BiConsumer<User, Consumer<Reply>> action) {
    busy++;
    user.station.loop.after(
        random.nextLong(longestPause),
        () ->
            action.accept(
                user,
                _ -> {
                  busy--;
                  if (!stopped) {
                    start(user, longestPause, action);
                  }
                }));
  }

  /** Another loader may change the day between this one's listing and its commit. */
  private void sync(User user, Consumer<Reply> done) {
    String day = "day" + random.nextInt(DAYS) + "/";
    List<String> sent =
        IntStream.range(0, FILES_PER_DAY)
            .filter(_ -> random.nextBoolean())
            .mapToObj(file -> day + file)
            .toList();
    user.ask(
        StoreRequest.newBuilder().setListStamps(MergeModel.FOLDER),
        listed -> {
          var others = CommitPut.newBuilder();
          listed.getStore().getStamps().getFilesList().stream()
              .filter(file -> file.getName().startsWith(day) && !sent.contains(file.getName()))
              .forEach(random.nextBoolean() ? others::addKept : others::addRemoved);
          user.merge(MergeModel.FOLDER, sent, others.build(), done);
        });
  }
}
