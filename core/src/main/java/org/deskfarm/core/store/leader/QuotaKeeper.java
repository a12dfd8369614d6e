package org.deskfarm.core.store.leader;

import static org.deskfarm.format.Replication.COPIES;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.JobUsage;
import org.deskfarm.core.store.placement.Headroom;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.Catalogue;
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

  /** What the disks hold of protected data, over one copy of it. */
  private static final int PROTECTED_COPIES = 5;

  private static final long SURVEY_MILLIS = 1_000;

  private final Catalogue catalogue;
  private final Members members;
  private final Loop loop;
  private Predicate<String> ordinary = _ -> false;
  private Function<Predicate<String>, Map<String, Usage>> work = _ -> Map.of();

  private long room;
  private long roomDueAt = Long.MIN_VALUE;

  QuotaKeeper(Loop loop, Catalogue catalogue, Members members) {
    this.loop = loop;
    this.catalogue = catalogue;
    this.members = members;
  }

  /** Tells it what the store doesn't know: whom the default is for, and what their jobs hold. */
  public void consult(PrincipalRegistry principals, JobTable jobs) {
    ordinary = principals::isOrdinaryUser;
    work = users -> JobUsage.of(jobs, users);
  }

  /** For people: why the user may not have so much more. Null if they may. */
  public @Nullable String objection(String user, Usage more) {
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
    long limit = defaultLimit(more.packed());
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
    long limit = defaultLimit(0);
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
    }
    return report;
  }

  /** Absent PCs are taken to have the room that present ones have, so it is the same by day. */
  private long defaultLimit(long morePacked) {

    if (members.reconciledCount() < COPIES) {
      return Quotas.NO_LIMIT;
    }
    if (loop.now() >= roomDueAt) {
      roomDueAt = loop.now() + SURVEY_MILLIS;
      double each =
          members.everyReconciled().stream()
              .filter(member -> !member.peer.info.getStoresNothing())
              .mapToLong(Headroom::usableBytes)
              .average()
              .orElse(0);
      long peers =
          catalogue.peers.all().stream()
              .filter(peer -> !peer.lost && peer.stays() && !peer.info.getStoresNothing())
              .count();
      room =
          (long)
              (each
                  * peers
                  / Math.min(
                      (double) Math.min(peers, PROTECTED_COPIES), catalogue.holdings.diskLimit()));
    }
    return Math.max(room / LEAST_SHARE, room - catalogue.dataBytes() - morePacked);
  }

  private static String advice(UserAccount account) {
    return " (now %s in files, %s in the trash, %s only in snapshots, and %s in jobs and unfinished puts). Make room with `deskfarm rm --purge` or `trash empty`, or ask an administrator for `deskfarm user quota`"
        .formatted(
            Stream.of(account.files(), account.trash(), account.snapshots(), account.temporary())
                .map(part -> ByteSizes.spell(part.size()))
                .toArray());
  }
}
