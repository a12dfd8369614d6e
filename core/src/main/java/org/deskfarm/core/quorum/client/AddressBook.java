package org.deskfarm.core.quorum.client;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;

/** The addresses of the peers that a process has most lately heard of. */
public final class AddressBook {
  static final int CAPACITY = 128;

  private final SequencedMap<String, Contact> contacts = new LinkedHashMap<>();

  /** Other people's word for an address, kept in case the one in use stops working. */
  private final Map<String, Contact> fallbacks = new HashMap<>();

  private final Set<String> failing = new HashSet<>();
  private @Nullable Contact self;
  private int cursor;
  private final Map<String, Contact> configured = new HashMap<>();
  private Set<String> members = Set.of();

  /** However many peers come asking, the seats must still be able to call each other. */
  void neverForget(Seating seating) {
    members =
        Stream.of(seating.getSeatsList(), seating.getStandbysList(), seating.getKeepersList())
            .flatMap(List::stream)
            .map(Contact::getName)
            .collect(Collectors.toSet());
  }

  void configure(List<Contact> seeds) {
    seeds.forEach(seed -> configured.put(seed.getName(), seed));
    seeds.forEach(this::suggest);
  }

  /** Takes the word of the peer itself, or of a leader. */
  public void put(Contact contact) {
    boolean aboutSelf = self != null && self.getName().equals(contact.getName());
    contacts.putLast(contact.getName(), aboutSelf ? requireNonNull(self) : contact);
    if (contacts.size() > CAPACITY) {
      String oldest =
          contacts.keySet().stream().filter(not(members::contains)).findFirst().orElseThrow();
      contacts.remove(oldest);
      fallbacks.remove(oldest);
      failing.remove(oldest);
    }
  }

  /** Takes hearsay, which never displaces an address that works. */
  void suggest(Contact contact) {
    Contact known = contacts.get(contact.getName());
    if (known == null) {
      put(contact);
    } else if (!known.equals(contact)) {
      fallbacks.put(contact.getName(), contact);
      if (failing.contains(contact.getName())) {
        failed(contact.getName());
      }
    }
  }

  /** Takes an address at which the peer has just shown its certificate. */
  Contact proved(Contact address) {
    Contact contact = address.toBuilder().setFloor(current(address).getFloor()).build();
    fallbacks.remove(contact.getName());
    failing.remove(contact.getName());
    put(contact);
    return contact;
  }

  /** Nobody knows this process's address better than it does. */
  void pin(Contact own) {
    self = own;
    put(own);
  }

  void answered(String name) {
    failing.remove(name);
  }

  /** Turns to the peer's other address, if it has one, and keeps this one to turn back to. */
  void failed(String name) {
    Contact known = contacts.get(name);
    if (known == null) {
      return;
    }
    Contact fallback = fallback(name);
    if (fallback == null || fallback.equals(known)) {
      failing.add(name);
    } else {
      failing.remove(name);
      fallbacks.put(name, known);
      put(fallback);
    }
  }

  @Nullable Contact fallback(String name) {
    // What has displaced a configured address may be a clone's, or be long out of date.
    return fallbacks.getOrDefault(name, configured.get(name));
  }

  public @Nullable Contact find(String name) {
    return contacts.get(name);
  }

  public Contact current(Contact remembered) {
    return contacts.getOrDefault(remembered.getName(), remembered);
  }

  /** The configured peers, unless one of them answers, and so can tell the others. */
  public List<Contact> configuredIfAllSilent() {
    return failing.containsAll(configured.keySet())
        ? all().stream().filter(peer -> configured.containsKey(peer.getName())).toList()
        : List.of();
  }

  public List<Contact> all() {
    return List.copyOf(contacts.values());
  }

  /** A few peers. Successive calls go round all of them. */
  List<Contact> next(int count) {
    List<Contact> all = all();
    List<Contact> some = new ArrayList<>();
    while (some.size() < Math.min(count, all.size())) {
      cursor = (cursor + 1) % all.size();
      some.add(all.get(cursor));
    }
    return some;
  }
}
