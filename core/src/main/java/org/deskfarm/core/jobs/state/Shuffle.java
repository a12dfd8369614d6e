package org.deskfarm.core.jobs.state;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.BandMove;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.ShuffleImage;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.ShuffleRoles;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;

/**
 * What the log knows of a job's shuffle: the key ranges that it is reduced in, the bands that these
 * are grouped into, and the floor of each band. Ranges and bands are logged once, before any map
 * starts. A band may move to another floor.
 *
 * <p>A set of bands is a bit mask. A job without reducers has one band, with no ranges.
 */
public final class Shuffle {
  public static final int MOST_BANDS = 8;

  public final LoggedRoles roles = new LoggedRoles();

  private final int partitions;
  private final ShuffleImage.Builder image;
  private KeyRanges ranges;
  private List<Band> bands;

  Shuffle(int partitions, ShuffleImage saved) {
    this.partitions = partitions;
    image = saved.toBuilder().clearSplitHashes().clearRoles();
    roles.apply(saved.getRoles());
    ranges = new KeyRanges(partitions, saved.getBoundariesList());
    bands = cut(ranges, saved.getBandRangesList());
  }

  ShuffleImage.Builder image() {
    ShuffleRoles all = roles.image();
    return all.getSerializedSize() == 0 ? image.clone() : image.clone().setRoles(all);
  }

  public boolean laidOut() {
    return partitions == 0 || image.getBandRangesCount() > 0;
  }

  /** About how many ranges a sample of the keys should give; 0 if the partitions will do. */
  public int wantedRanges() {
    return image.getWantedRanges();
  }

  /** The whole partitions, until the job is laid out. */
  public KeyRanges ranges() {
    return ranges;
  }

  public List<Band> bands() {
    return bands;
  }

  public int allBands() {
    return (1 << bands.size()) - 1;
  }

  /** The bands that a map covers. */
  public int bandsOf(TaskName map) {
    return map.getBands() == 0 ? allBands() : map.getBands();
  }

  public Band bandOf(int range) {
    int band = bands.size() - 1;
    while (band > 0 && bands.get(band).getFirstRange() > range) {
      band--;
    }
    return bands.get(band);
  }

  /** Each band's floor. Empty if the job's one band is on all floors. */
  public List<String> floors() {
    return image.getFloorsList();
  }

  /** The map has proved not to be pure, so each must cover all bands. */
  public boolean mapsOnce() {
    return image.getMapsOnce();
  }

  void mapOnce() {
    image.setMapsOnce(true);
  }

  /** Only the first layout counts. */
  void layOut(ShuffleLayout layout) {
    if (!laidOut()) {
      ranges = new KeyRanges(partitions, layout.getBoundariesList());
      bands = cut(ranges, layout.getBandRangesList());
      image.addAllBoundaries(layout.getBoundariesList());
      image.addAllBandRanges(layout.getBandRangesList()).addAllFloors(layout.getFloorsList());
    }
  }

  /** As {@link #wantedRanges}, for a job that is to be laid out again. */
  int wantedAfresh() {
    return ranges.boundaries().isEmpty() ? wantedRanges() : ranges.count();
  }

  void move(BandMove move) {
    image.setFloors(move.getBand(), move.getFloor());
  }

  void instruct(MapTask.Builder map, TaskName name) {
    if (partitions > 0 && !name.getSample()) {
      Tasks.bands(bandsOf(name)).forEach(band -> map.addBands(bands.get(band)));
    }
  }

  /** Whether it is the reduce that merges a split group's summaries. */
  public boolean isMerge(TaskName task) {
    return task.hasRange() && ranges.isMerge(task.getRange());
  }

  /** Whether a task has written runs for just the bands that it covers. */
  public boolean fits(TaskName task, TaskOutput output) {
    int written = 0;
    for (MapOutput run : output.getRunsList()) {
      written |= 1 << Math.clamp(run.getBand(), 0, MOST_BANDS);
    }
    return laidOut()
        && output.getSplitsLeft() >= 0
        && output.getSplitsLeft() < Math.max(1, task.getSplitsCount())
        && written == (partitions == 0 || task.hasRange() ? 0 : bandsOf(task));
  }

  private static List<Band> cut(KeyRanges ranges, List<Integer> counts) {
    List<Band> bands = new ArrayList<>();
    int first = 0;
    for (int count : counts.isEmpty() ? List.of(ranges.count()) : counts) {
      bands.add(
          Band.newBuilder().setNumber(bands.size()).setFirstRange(first).setRanges(count).build());
      first += count;
    }
    return bands;
  }

  /** The part of the shuffle that lies in these bands. */
  public double share(int mask) {
    int all = ranges().count();
    int some = 0;
    for (int band = 0; all > 0 && mask >> band != 0; band++) {
      some += (mask >> band & 1) * bands().get(band).getRanges();
    }
    return all == 0 ? mask : some / (double) all;
  }
}
