package org.deskfarm.core.access.leader;

import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.store.state.Namespace;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Principals;
import org.deskfarm.core.store.state.Rights;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.wire.GroupChange;
import org.deskfarm.format.wire.RightsChange;

/**
 * Finds whom a typed name means. A mistyped one is refused, or whoever took that name later would
 * have the right.
 */
public record Grantees(PrincipalRegistry register, Namespace names, Replica.Log log) {
  /** The change as it is logged. */
  public RightsChange resolve(RightsChange change, Identity caller) {
    if (caller.role() == Identity.Role.PEER) {
      throw new Refused(FORBIDDEN, "a peer's credentials can't change rights");
    }
    String name = change.getName();
    boolean many = name.equals(Principals.EVERYONE_TYPED) || names.groups.has(name);
    if (many && change.getKind() == RightsChange.Kind.CHOWN) {
      throw new Refused(
          INVALID, "an owner is one user, which " + name + " is not; share it with --write");
    } else if (many) {
      return change.toBuilder()
          .setName(names.groups.has(name) ? Principals.ofGroup(name) : Principals.EVERYONE)
          .build();
    } else if (!mayBePerson(name, caller, change.getKind() == RightsChange.Kind.UNSHARE)
        && !takesAway(change, caller)) {
      throw new Refused(NOT_FOUND, "there is no user or group named " + name);
    }
    return change;
  }

  /** A restored backup has the rights of people who have not been added again. */
  private boolean takesAway(RightsChange change, Identity caller) {
    return change.getKind() == RightsChange.Kind.UNSHARE
        && new Rights(names)
                .report(Spellings.inUse(Paths.tidy(change.getPath()), names), caller)
                .getRightsList()
                .stream()
                .anyMatch(right -> right.getGrant().getPrincipal().equals(change.getName()));
  }

  void check(GroupChange change, Identity caller) {
    String group = change.getGroup().getName();
    if (change.getRemove()) {
      return;
    }
    if (!Identity.NAME.matcher(group).matches()) {
      throw new Refused(INVALID, "a group's name is 1 to 64 letters, digits and . _ @ -");
    } else if (group.equals(Principals.EVERYONE_TYPED)
        || group.equals(caller.name())
        || (!names.groups.has(group) && register.isPerson(group, true))) {
      throw new Refused(EXISTS, "the name " + group + " is taken");
    }
    change.getGroup().getMembersList().forEach(member -> requirePerson(member, caller));
  }

  void requirePerson(String name, Identity caller) {
    if (names.groups.has(name) || !mayBePerson(name, caller, false)) {
      throw new Refused(NOT_FOUND, "there is no user named " + name);
    }
  }

  /** A recovery may have forgotten who was admitted. */
  private boolean mayBePerson(String name, Identity caller, boolean ever) {
    return register.isPerson(name, ever)
        || name.equals(caller.name())
        || (log.position().getEpoch() > 1 && Identity.NAME.matcher(name).matches());
  }
}
