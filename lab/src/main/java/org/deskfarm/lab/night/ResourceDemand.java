package org.deskfarm.lab.night;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** How much of each resource a piece of work needs in all. */
final class ResourceDemand {
  final IntArrayList resources = new IntArrayList();
  final FloatArrayList amounts = new FloatArrayList();

  /** It takes this long even if it has every resource to itself. */
  double leastSeconds;

  ResourceDemand add(Resource resource, double amount) {
    if (amount > 0) {
      int at = resources.indexOf(resource.number());
      if (at < 0) {
        resources.add(resource.number());
        amounts.add((float) amount);
      } else {
        amounts.elements()[at] += (float) amount;
      }
    }
    return this;
  }

  ResourceDemand lasting(double seconds) {
    leastSeconds = seconds;
    return this;
  }
}
