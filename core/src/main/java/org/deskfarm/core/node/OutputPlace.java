package org.deskfarm.core.node;

import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskOutput;

/** Where an attempt asks for its output's copies to go. */
public final class OutputPlace {
  private OutputPlace() {}

  public static Place of(StartAttempt order, TaskOutput output) {
    var place = Place.newBuilder().setPurpose(output.hasMap() ? Purpose.MAP_OUTPUT : Purpose.FILE);
    if (order.hasHomeFloor()) {
      place.setPurpose(Purpose.MAP_OUTPUT).setFloor(order.getHomeFloor());
    }
    return place.build();
  }
}
