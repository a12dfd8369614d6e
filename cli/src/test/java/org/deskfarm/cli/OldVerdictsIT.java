package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.deskfarm.client.OldPuts;
import org.junit.jupiter.api.Test;

/** Jobs on files whose stored verdicts, of an earlier release, lack a total. */
final class OldVerdictsIT extends InOwnFolders {
  private static final String TOTAL = "the row looks like a total";

  @Test
  void aUserWhoMayOnlyReadIsRefusedATotalButNotASoundFile() throws Exception {
    putOld("summed.csv", 2_000, "Jumla");
    putOld("sound.csv", 2_000, "");
    Path reader = addColleague();
    run("share", "~/", "--with", own);

    assertThatThrownBy(() -> count(reader, "summed.csv")).hasMessageContaining(TOTAL);
    assertThat(count(reader, "summed.csv", "--skip-prefix=Jumla")).isEqualTo("2000");
    assertThat(count(reader, "summed.csv", "--allow=totals")).isEqualTo("2001");
    assertThat(count(reader, "sound.csv")).isEqualTo("2000");
  }

  @Test
  void aJobThatIsSubmittedWhileNoPcIsFreeAddsNoTotal() throws Exception {
    // Too much for the client to judge.
    putOld("summed.csv", 2_500_000, "Jumla");
    run("admin", "policy", "paused=true");
    CompletableFuture<String> counted;
    try {
      counted = CompletableFuture.supplyAsync(() -> count(farm.profile(), "summed.csv"));
      TimeUnit.SECONDS.sleep(8);
    } finally {
      run("admin", "policy", "paused=false");
    }
    assertThatThrownBy(counted::join).hasMessageContaining(TOTAL);
  }

  @Test
  void aSurveyHasThePriorityOfTheJobOrQueryThatWaitsForIt() throws Exception {
    putOld("job.csv", 2_500_000, "");
    putOld("query.csv", 2_500_000, "");

    assertThat(count(farm.profile(), "job.csv", "--priority=7")).isEqualTo("2500000");
    run("sql", "SELECT sum(paid) FROM '/%s/query.csv'".formatted(own), "--priority=8");

    assertThat(JsonParser.parseString(run("job", "list", "--json")).getAsJsonArray().asList())
        .map(JsonElement::getAsJsonObject)
        .filteredOn(job -> job.get("name").getAsString().equals("find columns' types"))
        .map(job -> job.get("priority").getAsInt())
        .contains(7, 8);
  }

  private String count(Path profile, String name, String... options) {
    String output = "/" + own + "-" + name + String.join("", options);
    runAs(
        profile,
        "stream",
        "--csv",
        "--input=~/" + name,
        "--mapper=cat",
        "--reducer=wc -l",
        "--output=" + output,
        options);
    return runAs(profile, "cat", output).strip();
  }

  private void putOld(String name, int rows, String total)
      throws IOException, InterruptedException {
    var random = new Random(1);
    var text = new StringBuilder("claim,paid\n");
    long sum = 0;
    for (int row = 0; row < rows; row++) {
      int paid = random.nextInt(100_000);
      sum += paid;
      text.append('C').append(row).append(',').append(paid).append('\n');
    }
    text.append(total.isEmpty() ? "" : total + "," + sum + "\n");
    OldPuts.put(
        farm.profile(), file(name, text.toString()), "/" + own + "/" + name, text.length() / 3);
  }
}
