package org.deskfarm.lab.night;

import java.util.List;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Term;
import org.jspecify.annotations.Nullable;

/** Adds up what it takes to bring some stored objects into one PC's memory. */
final class Reading {
  final ResourceDemand demand = new ResourceDemand();

  private final Site site;
  private final NightPc reader;

  Reading(Site site, NightPc reader) {
    this.site = site;
    this.reader = reader;
  }

  /** From the first of these that has it. False if none has. */
  boolean copy(ObjectRef object, List<Contact> holders) {
    NightPc holder = holder(object, holders);
    if (holder != null) {
      read(object, holder, reader);
    }
    return holder != null;
  }

  /** The other floor adds up its terms first. False if a term can't be had. */
  boolean rebuild(Recipe recipe) {
    NightPc adder = null;
    for (Term term : recipe.getTermsList()) {
      NightPc holder = holder(term.getObject(), term.getHoldersList());
      if (holder == null) {
        return false;
      } else if (holder.floor == reader.floor) {
        read(term.getObject(), holder, reader);
      } else {
        if (adder == null) {
          adder = holder;
          site.carry(demand, adder, reader, (double) term.getObject().getSize());
        }
        read(term.getObject(), holder, adder);
      }
    }
    return recipe.getTermsCount() > 0;
  }

  private void read(ObjectRef object, NightPc holder, NightPc to) {
    demand.add(holder.disk, (double) object.getSize());
    site.carry(demand, holder, to, (double) object.getSize());
  }

  private @Nullable NightPc holder(ObjectRef object, List<Contact> holders) {
    return holders.stream()
        .map(site::pc)
        .filter(pc -> pc.serves(object.getId()))
        .findFirst()
        .orElse(null);
  }
}
