package org.deskfarm.core.access.state;

import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.format.wire.AccessImage;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.PolicySetting;

/** The office's policy, as the log says. Changes were checked before they were logged. */
public final class LoggedPolicy {
  private Policy policy;

  public LoggedPolicy(AccessImage image) {
    policy = image.getPolicy();
  }

  public Policy current() {
    return policy;
  }

  public void save(AccessImage.Builder image) {
    image.setPolicy(policy);
  }

  public void apply(PolicyChange change, long now) {
    Map<String, PolicySetting> settings = new TreeMap<>();
    policy.getSettingsList().forEach(setting -> settings.put(setting.getKey(), setting));
    change.getSettingsList().forEach(setting -> settings.put(setting.getKey(), setting));
    settings.values().removeIf(setting -> setting.getValue().isEmpty());
    policy =
        Policy.newBuilder()
            // From the clock, so that none comes again after a recovery from an old catalogue.
            .setVersion(Math.max(policy.getVersion() + 1, now))
            .addAllSettings(settings.values())
            .addAllSubnets(
                change.getReplaceSubnets() ? change.getSubnetsList() : policy.getSubnetsList())
            .addAllLinks(change.getReplaceLinks() ? change.getLinksList() : policy.getLinksList())
            .build();
  }
}
