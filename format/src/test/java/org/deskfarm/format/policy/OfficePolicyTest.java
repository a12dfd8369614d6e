package org.deskfarm.format.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.List;
import org.deskfarm.format.policy.OfficePolicy.PolicyKey;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.PolicySetting;
import org.deskfarm.format.wire.Subnet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OfficePolicyTest {
  /** 2024 began on a Monday. */
  @ParameterizedTest
  @CsvSource({
    "Mon-Fri 08:00-18:00, 01T07:59, false",
    "Mon-Fri 08:00-18:00, 01T08:00, true",
    "Mon-Fri 08:00-18:00, 05T17:59, true",
    "Mon-Fri 08:00-18:00, 05T18:00, false",
    "Mon-Fri 08:00-18:00, 06T12:00, false",
    "'Mon-Fri 8:00-18:00, sat 09:00-13:00', 06T12:00, true",
    "Sun-Thu 08:00-18:00, 07T09:00, true",
    "Sun-Thu 08:00-18:00, 05T09:00, false",
    "Sun 22:00-06:00, 01T05:59, true",
    "Sun 22:00-06:00, 07T05:59, false",
    "Mon-Sun 00:00-24:00, 07T23:59, true"
  })
  void workingHoursMayWrapAroundMidnightAndTheWeek(String hours, String time, boolean working) {
    assertThat(with("working_hours", hours).inWorkingHours(LocalDateTime.parse("2024-01-" + time)))
        .isEqualTo(working);
  }

  @Test
  void anAllowanceOnlyLowersWhatAPcOffers() {
    assertThat(with("slots", "4").limit(PolicyKey.SLOTS, 7)).isEqualTo(4);
    assertThat(with("slots", "4").limit(PolicyKey.SLOTS, 1)).isEqualTo(1);
    assertThat(OfficePolicy.NONE.limit(PolicyKey.SLOTS, 7)).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({
    "pause, true, no key 'pause'",
    "paused, yes, true or false",
    "slots, -1, whole number",
    "slots, 1025, 0 to 1024",
    "working_hours, 08:00-18:00, Mon-Fri",
    "working_hours, Mon 08:00-25:00, Mon-Fri",
    "working_hours, Mon 08:00-08:00, Mon-Fri"
  })
  void aMistakeIsNamed(String key, String value, String objection) {
    var change = PolicyChange.newBuilder().addSettings(setting(key, value)).build();
    assertThatThrownBy(() -> OfficePolicy.checked(change)).hasMessageContaining(objection);
  }

  @ParameterizedTest
  @CsvSource({
    "10.2.3.4, narrow",
    "10.2.4.4, wide",
    "fd00::5, six",
    "11.2.3.4, none",
    "::a02:304, none"
  })
  void theNarrowestSubnetCounts(String address, String floor) {
    List<Subnet> table =
        List.of(row("10.0.0.0/8", "wide"), row("10.2.3.0/24", "narrow"), row("fd00::/64", "six"));
    assertThat(
            Subnets.find(table, List.of(InetAddress.ofLiteral(address)))
                .map(Subnet::getFloor)
                .orElse("none"))
        .isEqualTo(floor);
  }

  @ParameterizedTest
  @CsvSource({
    "10.2.3.0, 1, not a subnet",
    "10.2/16, 1, not a subnet",
    "10.2.3.0/33, 1, not a subnet",
    "10.2.300.0/24, 1, not a subnet",
    "10.2.3.0/24, '', needs a floor",
    "10.9.9.9/8, 1, twice"
  })
  void aMistakeInTheTableIsNamed(String addresses, String floor, String objection) {
    assertThatThrownBy(() -> Subnets.check(List.of(row("10.0.0.0/8", "1"), row(addresses, floor))))
        .hasMessageContaining(objection);
  }

  @Test
  void aTableHasALimit() {
    assertThatThrownBy(() -> Subnets.check(Collections.nCopies(1_001, row("10.0.0.0/8", "1"))))
        .hasMessageContaining("at most");
  }

  private static OfficePolicy with(String key, String value) {
    return new OfficePolicy(Policy.newBuilder().addSettings(setting(key, value)).build());
  }

  private static PolicySetting setting(String key, String value) {
    return PolicySetting.newBuilder().setKey(key).setValue(value).build();
  }

  private static Subnet row(String addresses, String floor) {
    return Subnet.newBuilder().setAddresses(addresses).setFloor(floor).setSwitchName("s").build();
  }
}
