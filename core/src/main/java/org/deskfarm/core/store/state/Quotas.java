package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.UserQuota;

/** The limits that administrators have set. They belong to names, as files do. */
public final class Quotas {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  private final Map<String, UserQuota> byUser = new TreeMap<>();

  public void set(UserQuota quota) {
    if (quota.getBytes() < 0) {
      throw new Refused(INVALID, "a quota can't be negative");
    } else if (quota.hasBytes()) {
      byUser.put(quota.getUser(), quota);
    } else {
      byUser.remove(quota.getUser());
    }
  }

  public UserQuota of(String user) {
    return byUser.getOrDefault(user, UserQuota.newBuilder().setUser(user).build());
  }

  Collection<UserQuota> all() {
    return byUser.values();
  }

  void save(Snapshot.Writer out) {
    all().forEach(quota -> out.add(StoreFact.newBuilder().setQuota(quota)));
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.QUOTA)) {
      set(in.next().getQuota());
    }
  }
}
