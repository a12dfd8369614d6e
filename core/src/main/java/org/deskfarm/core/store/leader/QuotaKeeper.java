package org.deskfarm.core.store.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.JobUsage;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Put;
import org.deskfarm.core.store.state.Quotas;
import org.deskfarm.core.store.state.Usage;
import org.deskfarm.core.store.state.UserAccount;
import org.deskfarm.format.ByteSizes;
import org.deskfarm.format.wire.UserQuota;
import org.deskfarm.format.wire.UserUsage;
import org.deskfarm.format.wire.UserUsages;
import org.jspecify.annotations.Nullable;

/**
 * Holds each user to a quota. By default an ordinary user may have as much as is left for everyone
 * else, so nobody can fill the disks, and nobody has a limit to tune. See journal/quotas.md.
 */
public final class QuotaKeeper {
  /** However full the store is, the default allows one part in so many. */
  private static final int LEAST_SHARE = 100;

  /** Something that counts against a user, who may never come back to it. */
  private record Leftover(Usage usage, Consumer<String> giveUp) {}

  private final Catalogue catalogue;
  final RoomSurvey survey;
  private final IntConsumer abortPut;
  private final Consumer<String> dropCode;
  private Predicate<String> ordinary = _ -> false;
  private Function<Predicate<String>, Map<String, Usage>> work = _ -> Map.of();
  private Function<String, List<LoggedJob>> failedJobs = _ -> List.of();
  private BiConsumer<LoggedJob, String> abandon = (_, _) -> {};

  QuotaKeeper(
      Loop loop,
      Catalogue catalogue,
      Members members,
      IntConsumer abortPut,
      Consumer<String> dropCode) {
    this.dropCode = dropCode;
    this.catalogue = catalogue;
    this.abortPut = abortPut;
    survey = new RoomSurvey(loop, catalogue, members);
  }

  /** Tells it what the store doesn't know: whom the default is for, and what their jobs hold. */
  public void consult(PrincipalRegistry principals, JobTable jobs) {
    ordinary = principals::isOrdinaryUser;
    work = users -> JobUsage.of(jobs, users);
  }

  /** Lets it give up the work that failed jobs keep for a retry, with a reason. */
  public void mayAbandon(JobTable jobs, BiConsumer<LoggedJob, String> abandon) {
    failedJobs =
        user -> jobs.suspended().stream().filter(job -> job.history.user().equals(user)).toList();
    this.abandon = abandon;
  }

  /** For people: why the user may not have so much more. Null if they may. */
  public @Nullable String objection(String user, Usage more) {
    return objectionToPut(user, more, null);
  }

  /** {@code own} doesn't give way to itself. */
  @Nullable String objectionToPut(String user, Usage more, @Nullable Put own) {
    return makeRoom(user, more, own, survey::now);
  }

  /** Why the user's jobs must end. That can't be undone, so a passing shortage doesn't count. */
  public @Nullable String objectionToJobs(String user) {
    return makeRoom(user, Usage.NONE, null, survey::mostOfLate);
  }

  /**
   * Idle job code gives way, then silent puts, and then failed jobs' work and code, but only those
   * that must, and only if that is enough. Otherwise it returns the objection.
   */
  private @Nullable String makeRoom(String user, Usage more, @Nullable Put own, LongSupplier room) {
    String objection = excess(user, more, room);
    if (objection == null) {
      return null;
    }
    List<Leftover> leftovers = leftovers(user, own);
    Usage change = more.minus(total(leftovers));
    if (excess(user, change, room) != null) {
      return objection;
    }
    for (Leftover leftover : leftovers.reversed()) {
      if (excess(user, change.plus(leftover.usage), room) == null) {
        change = change.plus(leftover.usage);
      } else {
        leftover.giveUp.accept(objection);
      }
    }
    return null;
  }

  private List<Leftover> leftovers(String user, @Nullable Put own) {
    return Stream.of(idleCode(user), silentPuts(user, own), failedWork(user))
        .flatMap(each -> each)
        .toList();
  }

  private static Usage total(List<Leftover> leftovers) {
    return leftovers.stream().map(Leftover::usage).reduce(Usage.NONE, Usage::plus);
  }

  private Stream<Leftover> silentPuts(String user, @Nullable Put own) {
    return catalogue.puts.silentFor(StoreLeader.SILENT_PUT_MILLIS).stream()
        .flatMap(
            lease ->
                Stream.ofNullable(catalogue.puts.find(lease))
                    .filter(put -> put.owner.equals(user) && !put.equals(own))
                    .map(put -> new Leftover(put.usage(), _ -> abortPut.accept(lease))));
  }

  /** Each job's winners, and then the code that only such jobs hold, which takes them with it. */
  private Stream<Leftover> failedWork(String user) {
    List<LoggedJob> failed = failedJobs.apply(user);
    Set<Long> abandoned = new HashSet<>();
    BiConsumer<LoggedJob, String> giveUp =
        (job, why) -> {
          if (abandoned.add(job.id())) {
            abandon.accept(job, why);
          }
        };
    Map<Long, List<LoggedJob>> holders = new HashMap<>();
    failed.forEach(
        job ->
            job.code()
                .forEach(
                    chunk ->
                        holders
                            .computeIfAbsent(chunk.getObject().getId(), _ -> new ArrayList<>())
                            .add(job)));
    LongFunction<List<LoggedJob>> holdersOf = object -> holders.getOrDefault(object, List.of());
    List<Leftover> leftovers = new ArrayList<>();
    failed.forEach(
        job -> leftovers.add(new Leftover(job.winners.usage(), why -> giveUp.accept(job, why))));
    catalogue
        .code
        .idle(user, object -> holdersOf.apply(object).size())
        .forEach(
            (path, usage) -> {
              List<LoggedJob> jobs =
                  catalogue.code.objects(path).mapToObj(holdersOf).flatMap(List::stream).toList();
              if (!jobs.isEmpty()) {
                leftovers.add(
                    new Leftover(
                        usage,
                        why -> {
                          jobs.forEach(job -> giveUp.accept(job, why));
                          dropCode.accept(path);
                        }));
              }
            });
    return leftovers.stream();
  }

  private Stream<Leftover> idleCode(String user) {
    return catalogue.code.idle(user, _ -> 0).entrySet().stream()
        .map(code -> new Leftover(code.getValue(), _ -> dropCode.accept(code.getKey())));
  }

  private @Nullable String excess(String user, Usage more, LongSupplier room) {
    UserQuota quota = catalogue.names.quotas.of(user);
    if (!quota.hasBytes() && !ordinary.test(user)) {
      return null;
    }
    UserAccount account =
        UserAccount.of(user, catalogue, work.apply(user::equals).getOrDefault(user, Usage.NONE));
    Usage wanted = account.total().plus(more);
    if (quota.hasBytes()) {
      return wanted.size() <= quota.getBytes()
          ? null
          : "%s has a quota of %s, and would have %s"
                  .formatted(
                      user, ByteSizes.spell(quota.getBytes()), ByteSizes.spell(wanted.size()))
              + advice(account);
    }
    long limit = defaultLimit(room.getAsLong(), more.packed());
    return wanted.packed() <= limit
        ? null
        : "%s would have %s once packed, and the default quota is the %s that would be left for all others"
                .formatted(user, ByteSizes.spell(wanted.packed()), ByteSizes.spell(limit))
            + advice(account);
  }

  UserUsages.Builder report(Identity caller) {
    Map<String, Usage> jobs = work.apply(_ -> true);
    Set<String> users = new TreeSet<>(Set.of(caller.name()));
    if (caller.role() == Identity.Role.ADMIN) {
      users.addAll(jobs.keySet());
      UserAccount.users(catalogue).forEach(users::add);
    }
    long limit = defaultLimit(survey.now(), 0);
    var report = UserUsages.newBuilder();
    for (String user : users) {
      UserAccount account = UserAccount.of(user, catalogue, jobs.getOrDefault(user, Usage.NONE));
      UserUsage.Builder row =
          report
              .addUsersBuilder()
              .setQuota(account.quota())
              .setFiles(account.files().size())
              .setTrash(account.trash().size())
              .setSnapshots(account.snapshots().size())
              .setTemporary(account.temporary().size())
              .setPacked(account.total().packed());
      if (!account.quota().hasBytes() && ordinary.test(user)) {
        row.setPackedLimit(limit);
      }
      if (user.equals(caller.name())) {
        Usage freed = Usage.NONE.minus(total(leftovers(user, null)));
        row.setObjection(Objects.requireNonNullElse(excess(user, freed, survey::now), ""));
      }
    }
    return report;
  }

  private long defaultLimit(long room, long morePacked) {
    return room == RoomSurvey.UNKNOWN
        ? Quotas.NO_LIMIT
        : Math.max(room / LEAST_SHARE, room - catalogue.dataBytes() - morePacked);
  }

  private static String advice(UserAccount account) {
    return " (now %s in files, %s in the trash, %s only in snapshots, and %s in jobs and unfinished puts). Make room with `deskfarm rm --purge` or `trash empty`, or ask an administrator for `deskfarm user quota`"
        .formatted(
            Stream.of(account.files(), account.trash(), account.snapshots(), account.temporary())
                .map(part -> ByteSizes.spell(part.size()))
                .toArray());
  }
}
