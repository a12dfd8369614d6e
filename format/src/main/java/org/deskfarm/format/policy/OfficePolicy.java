package org.deskfarm.format.policy;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.format.topology.Topology;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.PolicySetting;

/** The meaning of a policy's settings, which the leader checked before it logged them. */
public record OfficePolicy(Policy policy) {
  public static final OfficePolicy NONE = new OfficePolicy(Policy.getDefaultInstance());

  /** A PC that stands aside hears of no new policy, so a mistake must not keep it away for long. */
  private static final long LONGEST_IDLE_SECONDS = 3_600;

  private static final int LONGEST_VALUE = 200;

  private static final double COPIES_IF_WOKEN = 4.25;

  /** What can be set. A check throws {@link IllegalArgumentException} with what it expects. */
  public enum PolicyKey {
    PAUSED("false", oneOf("true", "false")),
    /**
     * Spares a job the wait for PCs that are off. It is off, since it switches on other people's
     * PCs. Turn it on where Wake-on-LAN works and they agree (journal/waking.md).
     */
    WAKE("false", oneOf("true", "false")),
    WORKING_HOURS("", WorkingHours::new),
    SERVE_WHILE_BUSY("false", oneOf("true", "false", "seats")),
    OWNER_IDLE_SECONDS("60", upTo(LONGEST_IDLE_SECONDS)),
    SLOTS("", upTo(1024)),
    MEMORY_ALLOWANCE_BYTES("", upTo(Long.MAX_VALUE)),
    DISK_ALLOWANCE_BYTES("", upTo(Long.MAX_VALUE)),
    /**
     * 4.25 saves about a fifth of the disk, and is the default once PCs have been woken. Elsewhere
     * nights then rebuild more and wait more often, so lower it only if disks are the limit
     * (journal/less-disk.md).
     */
    DISK_COPIES("6", OfficePolicy::checkDiskCopies);

    private final String unset;

    @SuppressWarnings("ImmutableEnumChecker") // The checks have no state.
    private final Consumer<String> check;

    PolicyKey(String unset, Consumer<String> check) {
      this.unset = unset;
      this.check = check;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns the change, or throws {@link IllegalArgumentException} with its first mistake. */
  public static PolicyChange checked(PolicyChange change) {
    change.getSettingsList().forEach(OfficePolicy::check);
    Subnets.check(change.getSubnetsList());
    var _ = new Topology(change.getLinksList());
    return change;
  }

  /** When one peer follows a change. That may take a new session, and 200 a second are few. */
  public static long turnMillis(int peers, RandomGenerator random) {
    return random.nextLong(1 + 5L * peers);
  }

  /** Empty if it is not set, and has no default. */
  public String value(PolicyKey key) {
    return policy.getSettingsList().stream()
        .filter(setting -> setting.getKey().equals(key.toString()))
        .map(PolicySetting::getValue)
        .findAny()
        .orElseGet(() -> key == PolicyKey.DISK_COPIES && wakes() ? "" : key.unset);
  }

  public boolean wakes() {
    return value(PolicyKey.WAKE).equals("true");
  }

  /** Whether any of these PCs would pass a call on at that time. None does in its working hours. */
  public boolean wakesAt(long millis, Stream<PeerInfo> present) {
    return wakes()
        && !paused()
        && present
            .map(PeerInfo::getTimeZone)
            .distinct()
            .anyMatch(zone -> !inWorkingHours(millis, zone));
  }

  private boolean inWorkingHours(long millis, String zone) {
    try {
      return inWorkingHours(LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), ZoneId.of(zone)));
    } catch (DateTimeException _) {
      // Only that PC can tell.
      return false;
    }
  }

  public boolean paused() {
    return value(PolicyKey.PAUSED).equals("true");
  }

  public boolean inWorkingHours(LocalDateTime time) {
    String hours = value(PolicyKey.WORKING_HOURS);
    return !hours.isEmpty() && new WorkingHours(hours).include(time);
  }

  public boolean servesWhileBusy(boolean mayHoldSeat) {
    String who = value(PolicyKey.SERVE_WHILE_BUSY);
    return who.equals("true") || (who.equals("seats") && mayHoldSeat);
  }

  /** Unless it is set, it is lower once PCs have been {@code seenToWake}. */
  public double diskCopies(boolean seenToWake) {
    String value = value(PolicyKey.DISK_COPIES);
    return !value.isEmpty()
        ? Double.parseDouble(value)
        : seenToWake ? COPIES_IF_WOKEN : Double.parseDouble(PolicyKey.DISK_COPIES.unset);
  }

  public long idleSeconds() {
    // An earlier release took more.
    return Math.min(LONGEST_IDLE_SECONDS, Long.parseLong(value(PolicyKey.OWNER_IDLE_SECONDS)));
  }

  /** The lower of the office's allowance and a PC's own. */
  public long limit(PolicyKey allowance, long own) {
    String value = value(allowance);
    return value.isEmpty() ? own : Math.min(own, Long.parseLong(value));
  }

  private static void check(PolicySetting setting) {
    Optional<PolicyKey> key =
        Arrays.stream(PolicyKey.values())
            .filter(known -> known.toString().equals(setting.getKey()))
            .findAny();
    String value = setting.getValue();
    if (key.isEmpty()) {
      throw new IllegalArgumentException(
          "the policy has no key '%s'; its keys are %s"
              .formatted(setting.getKey(), Arrays.toString(PolicyKey.values())));
    } else if (value.length() > LONGEST_VALUE) {
      throw new IllegalArgumentException(
          key.get() + " may have " + LONGEST_VALUE + " characters at most");
    } else if (!value.isEmpty()) {
      try {
        key.get().check.accept(value);
      } catch (IllegalArgumentException expected) {
        throw new IllegalArgumentException(
            "%s must be %s, not '%s'".formatted(key.get(), expected.getMessage(), value), expected);
      }
    }
  }

  private static void checkDiskCopies(String value) {
    if (!value.matches("\\d(\\.\\d{1,2})?")
        || Double.parseDouble(value) < 4.25
        || Double.parseDouble(value) > 6) {
      throw new IllegalArgumentException("a number from 4.25 to 6");
    }
  }

  private static Consumer<String> oneOf(String... words) {
    return value -> {
      if (!List.of(words).contains(value)) {
        throw new IllegalArgumentException(String.join(" or ", words));
      }
    };
  }

  private static Consumer<String> upTo(long most) {
    return value -> {
      if (!value.matches("\\d{1,18}") || Long.parseLong(value) > most) {
        throw new IllegalArgumentException("a whole number from 0 to " + most);
      }
    };
  }

  /** The slots that a PC has, or will have when it has stopped resting. */
  public int slotsAtWork(PeerInfo peer) {
    return peer.getSlots() > 0 || peer.getQuarantined() || peer.getDraining()
        ? peer.getSlots()
        : (int) limit(PolicyKey.SLOTS, peer.getUsualSlots());
  }
}
