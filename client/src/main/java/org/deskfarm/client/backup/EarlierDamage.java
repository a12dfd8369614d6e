package org.deskfarm.client.backup;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks what only earlier moments need, as far as it is on the rota, and mends what it can. */
final class EarlierDamage {
  private EarlierDamage() {}

  /** Returns a line for each moment that is left damaged. */
  static List<String> find(
      List<String> names,
      MomentFiles moments,
      InheritedMoments inherited,
      ChunkCopier copier,
      LongSet supplied)
      throws IOException, InterruptedException {
    Map<String, String> found = new TreeMap<>();
    Set<Long> lost = copier.damagedBesides(supplied);
    Predicate<Long> missing = id -> !supplied.contains((long) id) && !copier.wasListed(id);
    inherited.objects().stream().filter(missing).forEach(lost::add);
    for (String name : names.stream().filter(copier.rota::hasMoment).toList()) {
      Objects.requireNonNullElse(objectsOf(name, moments, inherited, found), List.<Long>of())
          .stream()
          .filter(missing)
          .forEach(lost::add);
    }
    copier.mend(lost);
    for (String name : lost.isEmpty() ? List.<String>of() : names) {
      List<Long> objects = objectsOf(name, moments, inherited, found);
      if (objects == null) {
        found.put(name, "may need a chunk that is damaged and can't be replaced");
      } else if (objects.stream().anyMatch(lost::contains)) {
        found.put(name, "needs a chunk that is missing or damaged, and can't be replaced");
      }
    }
    return found.entrySet().stream()
        .map(each -> "the earlier restore point " + each.getKey() + " " + each.getValue())
        .toList();
  }

  private static @Nullable List<Long> objectsOf(
      String name, MomentFiles moments, InheritedMoments inherited, Map<String, String> found) {
    try {
      inherited.check(name);
      return moments.check(name);
    } catch (IOException e) {
      found.put(name, "is damaged or can't be read (" + e.getMessage() + ")");
      return List.of();
    }
  }
}
