package org.deskfarm.cli.office;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.policy.OfficePolicy.PolicyKey;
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

  @Parameters(
      paramLabel = "KEY=VALUE",
      description = "Such as paused=true. With no value, the key gets its default back.")
  private List<String> settings = new ArrayList<>();

  @Option(
      names = "--subnets",
      paramLabel = "FILE",
      description = "Replace the table of subnets. Each line is SUBNET,FLOOR,SWITCH.")
  private @Nullable Path subnets;

  @Mixin private final JsonOption format = new JsonOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var builder = PolicyChange.newBuilder();
    settings.forEach(setting -> builder.addSettings(setting(setting)));
    if (subnets != null) {
      builder.setReplaceSubnets(true).addAllSubnets(table(subnets));
    }
    PolicyChange change = checked(() -> OfficePolicy.checked(builder.build()));
    withAccess(
        access -> {
          if (!change.equals(PolicyChange.getDefaultInstance())) {
            access.changePolicy(change);
          }
          var policy = new OfficePolicy(access.policy());
          format.print(terminal(), () -> json(policy), () -> text(policy));
        });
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

  private List<Subnet> table(Path file) throws IOException {
    require(Files.size(file) <= LARGEST_TABLE_BYTES, file + " is too large for a table of subnets");
    List<String> lines = WindowsText.decode(Files.readAllBytes(file)).lines().toList();
    List<Subnet> table = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (line.isEmpty() || line.startsWith("#") || line.equalsIgnoreCase("subnet,floor,switch")) {
        continue;
      }
      String[] fields = line.split(",", -1);
      require(
          fields.length == 3 && !line.contains("\""),
          "line %d of %s is not SUBNET,FLOOR,SWITCH without quotes".formatted(index + 1, file));
      table.add(
          Subnet.newBuilder()
              .setAddresses(fields[0].strip())
              .setFloor(fields[1].strip())
              .setSwitchName(fields[2].strip())
              .build());
    }
    return table;
  }

  private static JsonElement json(OfficePolicy policy) {
    var json = new JsonObject();
    for (PolicyKey key : PolicyKey.values()) {
      json.addProperty(key.toString(), policy.value(key));
    }
    json.add("subnets", JsonOption.array(policy.policy().getSubnetsList(), PolicyCommand::json));
    return json;
  }

  private static JsonElement json(Subnet subnet) {
    var json = new JsonObject();
    json.addProperty("subnet", subnet.getAddresses());
    json.addProperty("floor", subnet.getFloor());
    json.addProperty("switch", subnet.getSwitchName());
    return json;
  }

  private static TextTable text(OfficePolicy policy) {
    var table = new TextTable("ll");
    for (PolicyKey key : PolicyKey.values()) {
      table.row(key, policy.value(key).isEmpty() ? "not set" : policy.value(key));
    }
    for (Subnet row : policy.policy().getSubnetsList()) {
      table.row(row.getAddresses(), "floor " + row.getFloor() + ", switch " + row.getSwitchName());
    }
    return table;
  }
}
