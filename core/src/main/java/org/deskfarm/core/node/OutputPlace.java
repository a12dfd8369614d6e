package org.deskfarm.core.node;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.transfer.RecentChains;
import org.deskfarm.format.wire.LeftFile;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskOutput;

/**
 * An object that an attempt wrote, and where its copies should go.
 *
 * @param crosses whether that is another floor than the writer's, which then keeps no copy
 */
public record OutputPlace(ObjectRef object, Place place, boolean crosses) {
  /** In the order in which the output names them. */
  public static List<OutputPlace> of(StartAttempt order, TaskOutput output, String ownFloor) {
    List<OutputPlace> places = new ArrayList<>();
    for (MapOutput run : output.getRunsList()) {
      String floor =
          order.getBandFloorsCount() == 0 ? ownFloor : order.getBandFloors(run.getBand());
      Place place =
          Place.newBuilder()
              .setPurpose(Purpose.MAP_OUTPUT)
              .setJob(order.getTask().getJob())
              .setFloor(floor)
              .build();
      places.add(new OutputPlace(run.getObject(), place, !floor.equals(ownFloor)));
    }
    Place.Builder part =
        Place.newBuilder().setPurpose(Purpose.FILE).setJob(order.getTask().getJob());
    if (order.getOutputStays()) {
      part.setFloor(ownFloor);
    }
    for (int i = 0; i < output.getChunksCount(); i++) {
      Place.Builder place = part.clone();
      if (i < RecentChains.MOST_CHUNKS) {
        place.addAllAdvised(order.getOutputTargetsList());
      }
      places.add(new OutputPlace(output.getChunks(i).getObject(), place.build(), false));
    }
    for (MapOutput run : output.getFold().getRunsList()) {
      places.add(new OutputPlace(run.getObject(), part.setFloor(ownFloor).build(), false));
    }
    for (LeftFile file : output.getFilesList()) {
      file.getChunksList()
          .forEach(chunk -> places.add(new OutputPlace(chunk.getObject(), part.build(), false)));
    }
    return places;
  }
}
