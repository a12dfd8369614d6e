package org.deskfarm.core.jobs.shuffle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderNews;

/**
 * The peers that a {@link BandListing} has named as holders. That one has gone, or is back, is a
 * single fact, which readers apply to its runs themselves.
 */
final class ListedHolders {
  private static final class Holder {
    HolderNews news;
    int changedIn;

    Holder(Contact contact) {
      news = HolderNews.newBuilder().setContact(contact).build();
    }
  }

  private final SchedulerContext context;
  private final Map<String, Holder> holders = new LinkedHashMap<>();

  ListedHolders(SchedulerContext context) {
    this.context = context;
  }

  void add(Contact holder) {
    holders.computeIfAbsent(holder.getName(), _ -> new Holder(holder));
  }

  /** As of the last review. */
  boolean answers(Contact holder) {
    return requireNonNull(holders.get(holder.getName())).news.getState()
        == HolderNews.State.ANSWERS;
  }

  /** Returns whether there is news for this version. {@code gone} hears of each that has gone. */
  boolean review(int version, Consumer<String> gone) {
    boolean changed = false;
    List<String> silent = new ArrayList<>();
    for (Holder holder : holders.values()) {
      Contact told = holder.news.getContact();
      Session session = context.sessionManager.session(told.getName());
      Contact contact = session == null ? told : session.info().getContact();
      HolderNews.State state = state(told.getName());
      if (state != holder.news.getState() || !contact.equals(told)) {
        holder.news = HolderNews.newBuilder().setContact(contact).setState(state).build();
        holder.changedIn = version;
        changed = true;
        if (state != HolderNews.State.ANSWERS) {
          silent.add(told.getName());
        }
      }
    }
    silent.forEach(gone);
    return changed;
  }

  /** For a reader that has heard of that version. */
  List<HolderNews> since(int version) {
    return holders.values().stream()
        .filter(holder -> holder.changedIn > version)
        .map(holder -> holder.news)
        .toList();
  }

  private HolderNews.State state(String holder) {
    Session session = context.sessionManager.session(holder);
    if (session == null) {
      return context.store.isAwaited(holder) ? HolderNews.State.ANSWERS : HolderNews.State.ABSENT;
    }
    return session.quiet(context.now()) ? HolderNews.State.SUSPECTED : HolderNews.State.ANSWERS;
  }
}
