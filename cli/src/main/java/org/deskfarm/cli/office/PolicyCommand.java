package org.deskfarm.cli.office;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Access;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.policy.OfficePolicy.PolicyKey;
import org.deskfarm.format.topology.Topology;
import org.deskfarm.format.wire.LinkRate;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.PolicySetting;
import org.deskfarm.format.wire.Subnet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm admin policy}. */
@Command(name = "policy", description = "Show or set what all PCs follow.")
final class PolicyCommand extends AccessCommand implements Callable<Integer> {
  private static final long LARGEST_TABLE_BYTES = 1_000_000;
  private static final String SUBNET_LINE = "SUBNET,FLOOR,SWITCH[,SITE]";
  private static final String LINK_LINE = "KIND,PLACE,RATE";

  @Parameters(
      paramLabel = "KEY=VALUE",
      description = "Such as paused=true. With no value, the key gets its default back.")
  private List<String> settings = new ArrayList<>();

  @Option(
      names = "--subnets",
      paramLabel = "FILE",
      description = "Replace the table of subnets. Each line is " + SUBNET_LINE + ".")
  private @Nullable Path subnets;

  @Option(
      names = "--links",
      paramLabel = "FILE",
      description =
          "Replace the table of links. Each line is "
              + LINK_LINE
              + ", such as site,north,10Gb/s or floor,north/3,20Gb/s.")
  private @Nullable Path links;

  @Mixin private final JsonOption format = new JsonOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var builder = PolicyChange.newBuilder();
    settings.forEach(setting -> builder.addSettings(setting(setting)));
    if (subnets != null) {
      builder
          .setReplaceSubnets(true)
          .addAllSubnets(table(subnets, SUBNET_LINE, PolicyCommand::subnet));
    }
    if (links != null) {
      builder.setReplaceLinks(true).addAllLinks(table(links, LINK_LINE, PolicyCommand::link));
    }
    PolicyChange change = checked(() -> OfficePolicy.checked(builder.build()));
    try (Cluster cluster = connect()) {
      Access access = access(cluster);
      if (!change.equals(PolicyChange.getDefaultInstance())) {
        access.changePolicy(change);
      }
      var policy = new OfficePolicy(access.policy());
      format.print(terminal(), () -> json(policy), () -> text(policy));
      if (policy.policy().getLinksCount() > 0) {
        Topology.unused(
                policy.policy().getLinksList(),
                cluster.status().getPeersList().stream().map(PeerStatus::getInfo).toList())
            .forEach(
                row ->
                    terminal()
                        .message(
                            "warning: no PC is in %s %s yet, so its line has no effect"
                                .formatted(row.getTier(), row.getPlace())));
      }
    }
    return 0;
  }

  private PolicySetting setting(String argument) {
    String[] parts = argument.split("=", 2);
    require(parts.length == 2, "'" + argument + "' is not KEY=VALUE");
    String value = parts[1].strip();
    boolean size = parts[0].endsWith("_bytes") && !value.isEmpty();
    return PolicySetting.newBuilder()
        .setKey(parts[0])
        .setValue(size ? checked(() -> Units.parseBytes(value)).toString() : value)
        .build();
  }

  /** Reads lines whose fields are named by {@code shape}, with any optional one in brackets. */
  private <T> List<T> table(Path file, String shape, Function<List<String>, T> row)
      throws IOException {
    require(Files.size(file) <= LARGEST_TABLE_BYTES, file + " is too large for such a table");
    List<String> lines = WindowsText.decode(Files.readAllBytes(file)).lines().toList();
    List<String> columns = List.of(shape.split("\\W+"));
    int fewest = columns.size() - (shape.contains("[") ? 1 : 0);
    List<T> table = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      List<String> fields = Stream.of(line.split(",")).map(String::strip).toList();
      if (fields.stream().allMatch(String::isEmpty) || line.startsWith("#")) {
        continue;
      }
      require(
          fields.size() >= fewest && fields.size() <= columns.size() && !line.contains("\""),
          "line %d of %s is not %s without quotes".formatted(index + 1, file, shape));
      String header = String.join(",", columns.subList(0, fields.size()));
      if (!String.join(",", fields).equalsIgnoreCase(header)) {
        table.add(checked(() -> row.apply(fields)));
      }
    }
    return table;
  }

  private static Subnet subnet(List<String> fields) {
    return Subnet.newBuilder()
        .setAddresses(fields.get(0))
        .setFloor(fields.get(1))
        .setSwitchName(fields.get(2))
        .setSite(fields.size() > 3 ? fields.get(3) : "")
        .build();
  }

  private static LinkRate link(List<String> fields) {
    return LinkRate.newBuilder()
        .setTier(fields.get(0).toLowerCase(Locale.ROOT))
        .setPlace(fields.get(1))
        .setBitsPerSecond(Units.parseBitRate(fields.get(2)))
        .build();
  }

  private static JsonElement json(OfficePolicy policy) {
    var json = new JsonObject();
    for (PolicyKey key : PolicyKey.values()) {
      json.addProperty(key.toString(), policy.value(key));
    }
    json.add("subnets", JsonOption.array(policy.policy().getSubnetsList(), PolicyCommand::json));
    json.add("links", JsonOption.array(policy.policy().getLinksList(), PolicyCommand::json));
    return json;
  }

  private static JsonElement json(Subnet subnet) {
    var json = new JsonObject();
    json.addProperty("subnet", subnet.getAddresses());
    json.addProperty("floor", subnet.getFloor());
    json.addProperty("switch", subnet.getSwitchName());
    json.addProperty("site", subnet.getSite());
    return json;
  }

  private static JsonElement json(LinkRate link) {
    var json = new JsonObject();
    json.addProperty("kind", link.getTier());
    json.addProperty("place", link.getPlace());
    json.addProperty("bits_per_second", link.getBitsPerSecond());
    return json;
  }

  private static TextTable text(OfficePolicy policy) {
    var table = new TextTable("ll");
    for (PolicyKey key : PolicyKey.values()) {
      table.row(key, policy.value(key).isEmpty() ? "not set" : policy.value(key));
    }
    for (Subnet row : policy.policy().getSubnetsList()) {
      String site = row.getSite().isEmpty() ? "" : "site " + row.getSite() + ", ";
      table.row(
          row.getAddresses(), site + "floor " + row.getFloor() + ", switch " + row.getSwitchName());
    }
    for (LinkRate row : policy.policy().getLinksList()) {
      table.row(row.getTier() + " " + row.getPlace(), Units.bitRate(row.getBitsPerSecond()));
    }
    return table;
  }
}
