package org.deskfarm.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Term;
import org.deskfarm.net.BulkStream;

/**
 * A recipe's sum, computed where its terms lie. Each holder adds up its own terms, and each other
 * floor adds up its holders' sums, so that one object's worth of bytes crosses from that floor
 * however many terms it has. It streams, in a few blocks of memory.
 */
final class Sum implements Bytes {
  /** A term could not be read. The sum must start again without that holder. */
  static final class TermFailed extends IOException {
    private final HolderFailure failure;

    TermFailed(String peer, long object, String reason) {
      super(reason);
      failure =
          HolderFailure.newBuilder().setPeer(peer).setObject(object).setReason(reason).build();
    }

    HolderFailure failure() {
      return failure;
    }

    Recipe removeFrom(Recipe recipe) {
      Recipe.Builder remaining = Recipe.newBuilder();
      for (Term term : recipe.getTermsList()) {
        boolean affected =
            failure.getObject() == 0 || failure.getObject() == term.getObject().getId();
        remaining.addTerms(
            keeping(term, holder -> !affected || !holder.getName().equals(failure.getPeer())));
      }
      return remaining.build();
    }
  }

  private final Holders holders;
  private final Recipe recipe;
  private final long length;

  Sum(Holders holders, Recipe recipe, long length) {
    this.holders = holders;
    this.recipe = recipe;
    this.length = length;
  }

  /** Takes each block of the sum in turn, and must not keep it. */
  interface BlockSink {
    void accept(SumBlock block, int length) throws IOException;
  }

  @Override
  public void writeTo(BulkStream.Sink sink) throws IOException {
    compute((block, count) -> sink.accept(block.view(count)));
  }

  void compute(BlockSink sink) throws IOException {
    List<Summand> summands = new ArrayList<>();
    try {
      open(summands);
      var sum = new SumBlock();
      var spare = new SumBlock();
      for (long left = length; left > 0; left -= BLOCK_BYTES) {
        int count = (int) Math.min(left, BLOCK_BYTES);
        sum.clear();
        for (Summand summand : summands) {
          summand.addTo(sum, count, spare);
        }
        sink.accept(sum, count);
        sum.verify(count);
      }
      for (Summand summand : summands) {
        summand.finish(spare);
      }
    } finally {
      for (Summand summand : summands) {
        summand.close();
      }
    }
  }

  void open(List<Summand> summands) throws IOException {
    LocalStore local = holders.local();
    Map<Long, Term> elsewhere = new LinkedHashMap<>();
    for (Term term : recipe.getTermsList()) {
      long id = term.getObject().getId();
      Path file = local == null ? null : local.find(id);
      if (local != null && file != null) {
        summands.add(new LocalTerm(local, term, file));
      } else if (elsewhere.put(id, withBestHolders(term)) != null) {
        throw new IOException("a recipe names object " + ObjectIds.name(id) + " twice");
      }
    }
    Map<Contact, List<Term>> shares = share(elsewhere);
    holders.prepare(shares.keySet());
    for (Map.Entry<Contact, List<Term>> share : shares.entrySet()) {
      summands.add(new RemoteSum(holders, share.getKey(), share.getValue(), length));
    }
  }

  private Term withBestHolders(Term term) throws TermFailed {
    Term others = keeping(term, holder -> !holders.isSelf(holder));
    if (others.getHoldersCount() == 0) {
      LocalStore local = holders.local();
      long id = term.getObject().getId();
      throw new TermFailed(
          local == null ? "" : local.identity().getPeer(),
          id,
          "no holder has a good copy of object " + ObjectIds.name(id));
    }
    Set<String> suspects = holders.suspects().names();
    Term trusted = keeping(others, holder -> !suspects.contains(holder.getName()));
    return trusted.getHoldersCount() > 0 ? trusted : others;
  }

  /**
   * Whom to ask for what. A holder on this floor is told of no other holders, and the one that
   * speaks for another floor only of those on its own, so requests go at most two deep.
   */
  private Map<Contact, List<Term>> share(Map<Long, Term> terms) {
    Map<Long, List<Contact>> choices = new LinkedHashMap<>();
    terms.forEach((id, term) -> choices.put(id, choices(term)));
    Map<Contact, List<Term>> shares = new LinkedHashMap<>();
    Map<String, Contact> speakers = new HashMap<>();
    holders
        .cover(choices)
        .forEach(
            (holder, objects) -> {
              String floor = holder.getFloor();
              boolean near = floor.equals(holders.floor());
              Contact asked = near ? holder : speakers.computeIfAbsent(floor, _ -> holder);
              List<Term> share = shares.computeIfAbsent(asked, _ -> new ArrayList<>());
              for (long id : objects) {
                Term term = Objects.requireNonNull(terms.get(id));
                share.add(keeping(term, each -> !near && each.getFloor().equals(floor)));
              }
            });
    return shares;
  }

  /** The leader lists first the other floor that it has booked, and each floor costs a stream. */
  private List<Contact> choices(Term term) {
    List<String> floors = List.of(holders.floor(), term.getHolders(0).getFloor());
    return keeping(term, holder -> floors.contains(holder.getFloor())).getHoldersList();
  }

  private static Term keeping(Term term, Predicate<Contact> wanted) {
    return term.toBuilder()
        .clearHolders()
        .addAllHolders(term.getHoldersList().stream().filter(wanted).toList())
        .build();
  }
}
