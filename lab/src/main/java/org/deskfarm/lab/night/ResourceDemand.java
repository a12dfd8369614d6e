package org.deskfarm.lab.night;

import it.unimi.dsi.fastutil.objects.Object2DoubleLinkedOpenHashMap;

/** How much of each resource a piece of work needs in all. */
final class ResourceDemand {
  final Object2DoubleLinkedOpenHashMap<Resource> amounts = new Object2DoubleLinkedOpenHashMap<>();

  /** It takes this long even if it has every resource to itself. */
  double leastSeconds;

  ResourceDemand add(Resource resource, double amount) {
    if (amount > 0) {
      amounts.addTo(resource, amount);
    }
    return this;
  }

  ResourceDemand lasting(double seconds) {
    leastSeconds = seconds;
    return this;
  }
}
