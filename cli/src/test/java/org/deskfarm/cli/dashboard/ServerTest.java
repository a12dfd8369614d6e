package org.deskfarm.cli.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Presence;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard of a large office: who is let in, and what a real browser makes of it. */
@Tag("slow")
class ServerTest {
  /** The least contrast of a note with its card, by the formula of WCAG. */
  private static final String CONTRAST =
      """
      (light => Math.min(...['light', 'dark'].map(scheme => {
        document.documentElement.style.colorScheme = scheme;
        const text = light(getComputedStyle(document.getElementById('pc')).color);
        const card = light(getComputedStyle(document.getElementById('tasks')).backgroundColor);
        return Math.max(text, card) / Math.min(text, card);
      })))(colour => colour.match(/\\d+/g).reduce(
        (total, part, at) => total + [0.2126, 0.7152, 0.0722][at] * ((part / 255 + 0.055) / 1.055) ** 2.4, 0.05))\
      """;

  private static final String LAST_LETTER_IS_IN_VIEW =
      """
      (box => {
        const letter = new Range();
        letter.setStart(box.firstChild, box.firstChild.length - 1);
        letter.setEnd(box.firstChild, box.firstChild.length);
        return box.scrollHeight > box.clientHeight
          && letter.getBoundingClientRect().top < box.getBoundingClientRect().bottom;
      })([...document.querySelectorAll('#story pre')].at(-1))\
      """;

  private static final String POINT_AT_A_PC_AND_AN_ATTEMPT =
      """
      (canvas => {
        document.querySelector('[data-name=pc-9]').dispatchEvent(new Event('pointerover', {bubbles: true}));
        const {left, top, width} = canvas.getBoundingClientRect();
        canvas.dispatchEvent(new PointerEvent('pointermove', {clientX: left + width / 2 - 15, clientY: top + 100}));
      })(document.getElementById('timeline'))\
      """;

  private final BigOffice office = new BigOffice();
  private final Server server;
  private final URI link;

  ServerTest() throws IOException {
    server = new Server(0, office);
    link = URI.create(server.link());
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void onlyTheWholeLinkOpensIt() throws IOException {
    String root = link.getPath();
    assertThat(ask("GET", root, "localhost:8080")).contains(" 200 ", "default-src 'none'");
    assertThat(ask("GET", root + "office", "intranet.example")).contains(" 403 ");
    assertThat(ask("GET", root + "office", "localhost.example")).contains(" 403 ");
    for (String path : List.of("/", "/metrics", root.substring(0, 60))) {
      assertThat(ask("GET", path, "localhost")).contains(" 403 ").doesNotContain(root);
    }
    assertThat(ask("GET", "/" + "0".repeat(64) + "/office", "localhost")).contains(" 403 ");
    assertThat(ask("POST", root + "office", "localhost")).contains(" 405 ");
    for (String name : List.of("Server.class", "../Main.class", "timeline/x", "timeline/")) {
      assertThat(ask("GET", root + name, "localhost")).contains(" 404 ");
    }
  }

  @Test
  void metricsStayFewAndANameStaysInItsLabel() throws IOException {
    String metrics = ask("GET", link.getPath() + "metrics", "localhost");
    assertThat(metrics)
        .contains("deskfarm_chunks{margin=\"out_of_reach\"} 2.0")
        .contains("name=\"<img src=x onerror=alert(1)>\\\"\\n\"} 0.6");
    assertThat(metrics.lines().filter(line -> line.startsWith("deskfarm_"))).hasSizeLessThan(40);
  }

  @Test
  void aBrowserShowsEveryPcAndNamesStayText(@TempDir Path folder) throws Exception {
    try (var browser = new Browser(folder)) {
      browser.open(link);
      browser.awaitText("span", "20,000 attempts on 4,000 PCs");
      browser.awaitText("tonight", "Data lost", "/may.csv");
      browser.awaitText("jobs", "stalled");
      browser.awaitText("chosen", "Task timeline · job 1, <img src=x");
      browser.awaitText("margins", "Bring back PCs <img src=x");
      browser.awaitText("floors", "PCs running tasks", "1 PC removed");
      browser.awaitText("present", "of 3,999", " 0 lost");
      assertThat(browser.evaluate("document.querySelectorAll('.pc').length"))
          .isEqualTo("" + BigOffice.PEERS);
      assertThat(browser.evaluate("document.images.length")).isEqualTo("0");
      assertThat(browser.text("trouble")).isEmpty();
      assertThat(Double.parseDouble(browser.evaluate(CONTRAST))).isGreaterThan(7);

      browser.evaluate("getSelection().selectAllChildren(document.querySelector('#story pre'))");
      office.newLeader = true;
      int before = office.readings.get();
      browser.awaitText("span", "1 attempt lost with a leader");
      for (int wait = 0; wait < 600 && office.readings.get() < before + 2; wait++) {
        Thread.sleep(100);
      }
      assertThat(browser.evaluate("getSelection()")).startsWith("<img src=x");

      office.hung = true;
      browser.awaitText("trouble", "these figures are old");
    }
  }

  @Test
  void tonightIsRedWhileNoPcHasTheMemoryForADefaultTask(@TempDir Path folder) throws Exception {
    office.dataLost = false;
    try (var browser = new Browser(folder)) {
      browser.open(link);
      browser.awaitText("tonight", "In reach");

      office.taskMemoryBytes = 900_000_000;
      browser.awaitText("tonight", "Cannot commit", "900 MB", "--memory");
    }
  }

  @Test
  void whatOnlyHoldsUpSomeJobsIsAWarningAndALossAnywhereIsNot(@TempDir Path folder)
      throws Exception {
    office.dataLost = false;
    office.taskMemoryBytes = 1_500_000_000;
    office.statusChange =
        status ->
            status
                .getPeersBuilderList()
                .forEach(peer -> peer.getDiskBuilder().setFreeBytes(17_000_000));
    try (var browser = new Browser(folder)) {
      browser.open(link);
      browser.awaitText("tonight", "May have to wait", "1.5 GB", "only a small output fits");

      office.statusChange =
          status -> status.getPeersBuilderList().forEach(peer -> peer.getInfoBuilder().setSlots(0));
      browser.awaitText("tonight", "May have to wait", "No PC has a slot");
      office.paused = true;
      browser.awaitText("tonight", "The office is paused");
      browser.awaitText("floors", "PCs paused");

      office.otherProblems = List.of("/june.csv can't be read: no copy is left");
      browser.awaitText("tonight", "Other data lost", "/june.csv");
    }
  }

  @Test
  void thePageShowsWarningsHiddenCharactersAndWhoHasGone(@TempDir Path folder) throws Exception {
    office.warning = "it may not fit" + Character.toString(0x1b) + Character.toString(0x202e);
    office.statusChange =
        status -> {
          status.getPeersBuilder(3_999).setPresence(Presence.AWAY);
          status.addQuarantinedBuilder().setPeer("pc-3999");
        };
    try (var browser = new Browser(folder)) {
      browser.open(link);
      browser.awaitText("story", "it may not fit\\u001b\\u202e");
      browser.awaitText("present", "0 lost, 1 removed");
      browser.evaluate(
          "document.querySelector('[data-name=pc-3999]').dispatchEvent(new Event('pointerover',"
              + " {bubbles: true}))");
      browser.awaitText("pc", "away, quarantined");
    }
  }

  @Test
  void detailsStayTrueUnderThePointerAndATracebackOpensAtItsEnd(@TempDir Path folder)
      throws Exception {
    office.statusChange = status -> status.getPeersBuilder(9).setPresence(Presence.PRESENT);
    try (var browser = new Browser(folder)) {
      browser.open(link);
      browser.awaitText("story", "KeyError", "The last PCs");
      assertThat(browser.evaluate(LAST_LETTER_IS_IN_VIEW)).isEqualTo("true");
      browser.awaitText("span", "20,000 attempts");
      browser.evaluate(POINT_AT_A_PC_AND_AN_ATTEMPT);
      browser.awaitText("pc", "pc-9", "room for");
      String attempt = browser.text("span");
      assertThat(attempt).contains(" on PC ");

      office.statusChange = status -> status.getPeersBuilder(9).setPresence(Presence.AWAY);
      office.timelines.drainPermits();
      browser.awaitText("pc", "pc-9", "away");
      assertThat(office.timelines.tryAcquire(2, 2, TimeUnit.MINUTES)).isTrue();
      assertThat(browser.text("span")).isEqualTo(attempt);
    }
  }

  @Test
  void thePageShowsADarkSiteAnothersQueryAndAPrivateInput(@TempDir Path folder) throws Exception {
    office.forbidden = true;
    office.jobChange = job -> job.clearName().setUser("ann").getQueryBuilder().setStagesDone(2);
    office.statusChange =
        status -> {
          for (int number = 0; number < BigOffice.PEERS; number++) {
            var peer = status.getPeersBuilder(number).setRemoved(false);
            peer.setPresence(number < 3_000 ? Presence.PRESENT : Presence.AWAY);
            peer.getInfoBuilder()
                .getContactBuilder()
                .setFloor(Floors.path(number < 3_000 ? "north" : "south", "1"));
          }
          status.getPeersBuilder(5).setPresence(Presence.UNCALLABLE);
        };
    try (var browser = new Browser(folder)) {
      browser.open(link);
      browser.awaitText(
          "floors", "Site north 3,000 of 3,000 PCs present · 1 seat", "Site south dark");
      browser.awaitText("present", "3,000 of 4,000", "can't call 1 of them");
      browser.awaitText("seats", "stops without site north");
      browser.awaitText("margins", "In one site only: 3 chunks");
      browser.awaitText("tonight", "Not shared", "/medical");
      browser.awaitText("jobs", "ann's query");
      browser.awaitText("story", "Query: 2 stages done", "stage 1 map");
      browser.awaitText("stage", "A stage begins");
    }
  }

  @Test
  void thePageShowsADrainADeadlineWorkingHoursAndFullDisks(@TempDir Path folder) throws Exception {
    office.dataLost = false;
    office.jobChange = job -> job.setDeadlineMillis(1_000).setLate(true);
    office.statusChange = status -> status.getPeersBuilder(9).getInfoBuilder().setDraining(true);
    try (var browser = new Browser(folder)) {
      browser.open(link);
      browser.awaitText("floors", "1 PC draining");
      browser.awaitText("jobs", "late");
      browser.awaitText("story", "It is set to miss its deadline");

      // In working hours a desktop offers no slots.
      office.statusChange =
          status -> status.getPeersBuilderList().forEach(peer -> peer.getInfoBuilder().setSlots(0));
      browser.awaitText("floors", "PCs busy");
      browser.awaitText("tasks", "sharing 0 slots");

      office.statusChange =
          status ->
              status.getPeersBuilderList().forEach(peer -> peer.getDiskBuilder().setFreeBytes(0));
      browser.awaitText("tonight", "Cannot commit", "have room, and there are 0");
    }
  }

  @Test
  void departuresAreCountedThroughAChangeOfLeader(@TempDir Path folder) throws Exception {
    office.jobChange = job -> job.getFiguresBuilder().setLeaderChanges(1);
    try (var browser = new Browser(folder)) {
      browser.open(link);
      browser.awaitText("story", "0 attempts lost to departures", "a leader's last second");
    }
  }

  @Test
  void aSizeThatRoundsUpTakesTheNextUnit(@TempDir Path folder) throws Exception {
    office.statusChange = status -> status.setRepairBytes(999_900_000);
    try (var browser = new Browser(folder)) {
      browser.open(link);
      browser.awaitText("repair", "1 GB repaired");
    }
  }

  /** By hand, because Java's own client won't send another Host. */
  private String ask(String method, String path, String host) throws IOException {
    try (var socket = new Socket(link.getHost(), link.getPort())) {
      String request = method + " " + path + " HTTP/1.0\r\nHost: " + host + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
