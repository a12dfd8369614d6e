package org.deskfarm.core.access.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.AccessImage;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.PolicySetting;
import org.deskfarm.format.wire.Subnet;
import org.junit.jupiter.api.Test;

class LoggedPolicyTest {
  @Test
  void aChangeLeavesTheRestAsItWasAcrossASnapshot() {
    var policy = new LoggedPolicy(AccessImage.getDefaultInstance());
    policy.apply(
        PolicyChange.newBuilder()
            .addSettings(setting("slots", "2"))
            .addSettings(setting("paused", "true"))
            .setReplaceSubnets(true)
            .addSubnets(Subnet.getDefaultInstance())
            .build(),
        1_000);
    var image = AccessImage.newBuilder();
    policy.save(image);

    var restored = new LoggedPolicy(image.build());
    restored.apply(PolicyChange.newBuilder().addSettings(setting("paused", "")).build(), 900);
    assertThat(restored.current().getSettingsList()).containsExactly(setting("slots", "2"));
    assertThat(restored.current().getSubnetsList()).hasSize(1);
    assertThat(restored.current().getVersion()).isGreaterThan(1_000);
  }

  private static PolicySetting setting(String key, String value) {
    return PolicySetting.newBuilder().setKey(key).setValue(value).build();
  }
}
