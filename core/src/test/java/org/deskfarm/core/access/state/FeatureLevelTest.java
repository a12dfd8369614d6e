package org.deskfarm.core.access.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.wire.AccessImage;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Request;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  private static final Release OLD = release(1, 1);
  private static final Release NEXT = release(1, 2);

  private final FeatureLevel level = new FeatureLevel(NEXT, AccessImage.getDefaultInstance());

  @Test
  void neighboursWorkTogetherUntilTheLevelRises() {
    level.checkPeer(OLD);
    level.checkPeer(NEXT);
    assertThat(level.sharedWith(Stream.of(NEXT, OLD))).isEqualTo(1);
    assertThat(level.sharedWith(Stream.of(NEXT, release(2, 3)))).isEqualTo(2);
    assertThatThrownBy(() -> level.checkPeer(release(2, 3))).hasMessageContaining("in between");
    Request newer = Request.newBuilder().setFeatureLevel(2).build();
    assertThatThrownBy(() -> level.checkRequest(newer, true)).hasMessageContaining("every PC");
    Request.Builder submit = newer.toBuilder();
    submit.getJobBuilder().getSubmitBuilder();
    level.checkRequest(submit.build(), true);
    assertThatThrownBy(() -> level.checkRequest(submit.build(), false))
        .hasMessageContaining("every PC");

    level.raise(2);
    level.checkPeer(release(2, 3));
    level.checkRequest(newer, false);
    assertThatThrownBy(() -> level.checkPeer(OLD)).hasMessageContaining("upgrade it");
  }

  @Test
  void anOldSeatStopsAtARecordOrASnapshotOfALaterLevel() {
    var old = new FeatureLevel(OLD, AccessImage.getDefaultInstance());
    assertThatThrownBy(() -> old.raise(2)).isInstanceOf(IllegalStateException.class);
    level.raise(2);
    var image = AccessImage.newBuilder();
    level.save(image);
    assertThat(new FeatureLevel(NEXT, image.build()).current()).isEqualTo(2);
    assertThatThrownBy(() -> new FeatureLevel(OLD, image.build()))
        .isInstanceOf(IllegalStateException.class);
  }

  private static Release release(int lowest, int highest) {
    return Releases.own().toBuilder()
        .setLowestFeatureLevel(lowest)
        .setHighestFeatureLevel(highest)
        .build();
  }
}
