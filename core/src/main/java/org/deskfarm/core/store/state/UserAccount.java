package org.deskfarm.core.store.state;

import java.util.stream.Stream;
import org.deskfarm.format.wire.UserQuota;

/**
 * What one user has written and the catalogue still keeps.
 *
 * @param snapshots what only they keep
 * @param temporary unfinished puts, job code and the work of jobs
 */
public record UserAccount(
    UserQuota quota, Usage files, Usage trash, Usage snapshots, Usage temporary) {
  public static UserAccount of(String user, Catalogue catalogue, Usage work) {
    Namespace names = catalogue.names;
    return new UserAccount(
        names.quotas.of(user),
        names.usage.of(user),
        names.trash.usage.of(user),
        names.snapshots.usage.of(user),
        catalogue.puts.usageOf(user).plus(work));
  }

  /** All who have a quota, or anything but the work of jobs. */
  public static Stream<String> users(Catalogue catalogue) {
    Namespace names = catalogue.names;
    return Stream.of(
            names.quotas.all().stream().map(UserQuota::getUser),
            names.usage.payers().stream(),
            names.trash.usage.payers().stream(),
            names.snapshots.usage.payers().stream(),
            catalogue.puts.payers())
        .flatMap(users -> users);
  }

  public Usage total() {
    return files.plus(trash).plus(snapshots).plus(temporary);
  }
}
