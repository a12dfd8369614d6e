package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.UserGroup;

/** The groups of users that files can be shared with. */
public final class UserGroups {
  private static final int MOST_GROUPS = 1_000;
  private static final int MOST_MEMBERSHIPS = 100_000;

  private final NavigableMap<String, NavigableSet<String>> members = new TreeMap<>();

  public boolean has(String group) {
    return members.containsKey(group);
  }

  public UserGroup get(String group) {
    return UserGroup.newBuilder().setName(group).addAllMembers(membersOf(group)).build();
  }

  public List<UserGroup> all() {
    return members.keySet().stream().map(this::get).toList();
  }

  /** All whose rights this user has. */
  Set<String> principalsOf(String user) {
    Set<String> principals = new HashSet<>(List.of(user, Principals.EVERYONE));
    members.forEach(
        (group, users) -> {
          if (users.contains(user)) {
            principals.add(Principals.ofGroup(group));
          }
        });
    return principals;
  }

  /** Those that are named, and the members of the groups that are. */
  NavigableSet<String> usersAmong(Set<String> principals) {
    NavigableSet<String> users = new TreeSet<>();
    for (String principal : principals) {
      users.addAll(
          Principals.isGroup(principal)
              ? members.getOrDefault(Principals.name(principal), Collections.emptyNavigableSet())
              : Set.of(principal));
    }
    return users;
  }

  /** A principal, and those that it is part of. */
  Set<String> standingFor(String principal) {
    return Principals.isGroup(principal)
        ? Set.of(Principals.EVERYONE, principal)
        : principalsOf(principal);
  }

  void add(UserGroup added) {
    int memberships = members.values().stream().mapToInt(Set::size).sum();
    if ((members.size() >= MOST_GROUPS && !has(added.getName()))
        || memberships + added.getMembersCount() > MOST_MEMBERSHIPS) {
      throw new Refused(
          INVALID,
          "there may be %d groups, with %d members in all"
              .formatted(MOST_GROUPS, MOST_MEMBERSHIPS));
    }
    members.computeIfAbsent(added.getName(), _ -> new TreeSet<>()).addAll(added.getMembersList());
  }

  /** For a group that tags tell of. One that is here has been looked after since, and stays. */
  void bringBack(UserGroup found) {
    members.putIfAbsent(found.getName(), new TreeSet<>(found.getMembersList()));
  }

  /** With no members named, the whole group. */
  void remove(UserGroup removed) {
    Set<String> users = membersOf(removed.getName());
    for (String user : removed.getMembersList()) {
      if (!users.contains(user)) {
        throw new Refused(NOT_FOUND, user + " is not in the group " + removed.getName());
      }
    }
    removed.getMembersList().forEach(users::remove);
    if (removed.getMembersCount() == 0) {
      members.remove(removed.getName());
    }
  }

  void save(Snapshot.Writer out) {
    all().forEach(group -> out.add(StoreFact.newBuilder().setUserGroup(group)));
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.USER_GROUP)) {
      bringBack(in.next().getUserGroup());
    }
  }

  private Set<String> membersOf(String group) {
    Set<String> users = members.get(group);
    if (users == null) {
      throw new Refused(NOT_FOUND, "there is no group named " + group);
    }
    return users;
  }
}
