package org.deskfarm.format.policy;

import java.math.BigInteger;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Subnet;

/** The table that gives a PC its site, floor and switch by its address. */
public final class Subnets {
  /** Every PC is sent the whole table. */
  private static final int MOST = 1_000;

  private static final Pattern RANGE =
      Pattern.compile(
          "(\\d{1,3}(?:\\.\\d{1,3}){3}|[\\p{XDigit}]*:[\\p{XDigit}:]{1,38})/(\\d{1,3})");

  /** The addresses of that many bits which are {@code network} without their last few. */
  private record Range(int bits, int hostBits, BigInteger network) {
    static Range of(InetAddress address, int hostBits) {
      byte[] bytes = address.getAddress();
      return new Range(
          bytes.length * Byte.SIZE, hostBits, new BigInteger(1, bytes).shiftRight(hostBits));
    }

    boolean has(InetAddress address) {
      return equals(of(address, hostBits));
    }
  }

  private Subnets() {}

  /** Throws {@link IllegalArgumentException} with the first mistake. */
  static void check(List<Subnet> table) {
    if (table.size() > MOST) {
      throw new IllegalArgumentException("the table may have " + MOST + " subnets at most");
    }
    Set<Range> seen = new HashSet<>();
    for (Subnet row : table) {
      if (!seen.add(range(row))) {
        throw new IllegalArgumentException(row.getAddresses() + " is in the table twice");
      } else if (!Floors.isName(row.getFloor()) || !Floors.isName(row.getSwitchName())) {
        throw new IllegalArgumentException(
            row.getAddresses() + " needs a floor and a switch, each of 1 to 64 characters");
      }
      var _ = Floors.path(row.getSite(), row.getFloor());
    }
  }

  /** The narrowest subnet that has one of the addresses. */
  public static Optional<Subnet> find(List<Subnet> table, List<InetAddress> addresses) {
    return table.stream()
        .filter(row -> addresses.stream().anyMatch(range(row)::has))
        .min(Comparator.comparingInt(row -> range(row).hostBits()));
  }

  /** The site of the narrowest subnet that has this numeric address, if it names one. */
  public static Optional<String> siteOf(List<Subnet> table, String address) {
    return find(table, List.of(InetAddress.ofLiteral(address)))
        .map(Subnet::getSite)
        .filter(site -> !site.isEmpty());
  }

  private static Range range(Subnet row) {
    Matcher parts = RANGE.matcher(row.getAddresses());
    String objection = "'" + row.getAddresses() + "' is not a subnet, such as 10.2.3.0/24";
    if (!parts.matches()) {
      throw new IllegalArgumentException(objection);
    }
    InetAddress address;
    try {
      address = InetAddress.ofLiteral(parts.group(1));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(objection, e);
    }
    int hostBits = address.getAddress().length * Byte.SIZE - Integer.parseInt(parts.group(2));
    if (hostBits < 0) {
      throw new IllegalArgumentException(objection);
    }
    return Range.of(address, hostBits);
  }
}
