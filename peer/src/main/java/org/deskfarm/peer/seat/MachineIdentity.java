package org.deskfarm.peer.seat;

import java.io.IOException;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What an image of this PC's disk doesn't carry.
 *
 * @param boot changes whenever the system's cache of the disk is lost, if not more often
 * @param networkCards their permanent addresses
 */
record MachineIdentity(String boot, List<String> networkCards) {
  private static final int ADDRESS_BYTES = 6;

  static MachineIdentity ofThisPc() {
    String boot =
        line(Path.of("/proc/sys/kernel/random/boot_id"))
            .orElseGet(() -> UUID.randomUUID().toString());
    try (Stream<Path> cards = Files.list(Path.of("/sys/class/net"))) {
      return new MachineIdentity(
          boot,
          cards
              .filter(MachineIdentity::isBuiltIn)
              .flatMap(card -> line(card.resolve("address")).stream())
              .toList());
    } catch (IOException _) {
      return new MachineIdentity(boot, cardsThatJavaLists());
    }
  }

  /** Outside Linux. An address that was drawn or assigned has its second lowest bit set. */
  private static List<String> cardsThatJavaLists() {
    List<String> cards = new ArrayList<>();
    try {
      for (NetworkInterface card : NetworkInterface.networkInterfaces().toList()) {
        byte[] address = card.getHardwareAddress();
        if (address != null && address.length == ADDRESS_BYTES && (address[0] & 2) == 0) {
          cards.add(HexFormat.ofDelimiter(":").formatHex(address));
        }
      }
    } catch (SocketException _) {
      return List.of();
    }
    return cards;
  }

  /** Bridges have no device, and a wireless card may draw a new address for each network. */
  private static boolean isBuiltIn(Path card) {
    return Files.exists(card.resolve("device"))
        && line(card.resolve("addr_assign_type")).equals(Optional.of("0"));
  }

  private static Optional<String> line(Path file) {
    try {
      return Optional.of(Files.readString(file).strip());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
