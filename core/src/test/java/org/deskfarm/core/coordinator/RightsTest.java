package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.LoneSeat.ADMIN;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;
import static org.deskfarm.core.coordinator.LoneSeat.BOB;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Rights;
import org.deskfarm.core.store.state.TaggedTree;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddUser;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.GroupChange;
import org.deskfarm.format.wire.Incremental;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.Salvage;
import org.deskfarm.format.wire.SalvagedFiles;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.UserGroup;
import org.deskfarm.format.wire.WatchJob;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of sharing, on a real leader. RightsIT has those that need a job to run. */
final class RightsTest {
  private static final Identity EVE = new Identity(Identity.Role.USER, "eve");

  private final LoneSeat seat = new LoneSeat(0);

  @BeforeEach
  void admitAndStore() {
    ByteString key = ByteString.copyFrom(new byte[91]);
    seat.have(
        ADMIN, access(AccessRequest.newBuilder().setAppoint(Issuer.newBuilder().setKey(key))));
    for (Identity user : List.of(ANN, BOB, EVE)) {
      seat.ask(
          ADMIN,
          access(
              AccessRequest.newBuilder()
                  .setAddUser(AddUser.newBuilder().setName(user.name()).setPublicKey(key))));
    }
    putClaims(ANN);
  }

  @Test
  void aRefusalDoesNotTellWhetherAPrivateFolderHasAName() {
    Asks.put(seat, BOB, "/own");
    List<Function<String, Request.Builder>> ways =
        List.of(
            RightsTest::open,
            RightsTest::list,
            Asks::remove,
            path -> Asks.move(path, "/taken"),
            path -> Asks.move("/own", path),
            path -> Asks.begin(BeginPut.newBuilder().setPath(path)),
            path -> Asks.begin(BeginPut.newBuilder().setPath(path).setReplace(true)),
            path -> Asks.store(StoreRequest.newBuilder().setFsck(Fsck.newBuilder().setPath(path))),
            path -> Asks.store(StoreRequest.newBuilder().setShowRights(path)),
            path -> share(path, "bob", true),
            path -> unshare(path, "eve"),
            path -> chown(path, "bob"),
            path -> Asks.submit(Asks.job(path)),
            path -> Asks.submit(Asks.job("/out").addInputs(path)),
            path -> Asks.submit(Asks.job("/out").putRead(path, 0)),
            path ->
                Asks.submit(
                    Asks.job("/out").setIncremental(Incremental.newBuilder().setState(path))),
            path ->
                Request.newBuilder()
                    .setJob(
                        JobRequest.newBuilder().setWatch(WatchJob.newBuilder().setOutput(path))));
    for (var way : ways) {
      for (String name :
          List.of("motor", "motor/a", "motor/a/b", "none", "none/x", "m*", "z*", "*/a")) {
        assertThat(refusal(BOB, way.apply("/claims/" + name)))
            .as("%s", way.apply(name))
            .isEqualTo("/claims belongs to ann, and is not shared with bob");
      }
    }
    assertThat(listed(BOB, "/")).containsExactly("/own");
    assertThat(listed(BOB, "/*")).containsExactly("/own");
    assertThat(refusal(BOB, open("/*")))
        .isEqualTo("something in /* belongs to ann, and is not shared with bob");
  }

  @Test
  void aSharedPartIsReachedButNeverPassesForTheWhole() {
    seat.have(ANN, share("/claims/motor", "bob", false));
    assertThat(listed(BOB, "/")).containsExactly("/claims");
    assertThat(listed(BOB, "/claims")).containsExactly("/claims/motor");
    seat.have(BOB, open("/claims/motor/*"));
    for (String whole : List.of("/claims", "/claims/*", "/claims/mot*", "/claims/*/a", "/")) {
      assertThat(refusal(BOB, open(whole)))
          .contains("not shared with bob")
          .doesNotContain("medical");
    }
    var check = OpenFiles.newBuilder().setPath("/").setKeptStates(true);
    assertThat(
            seat.have(BOB, Asks.store(StoreRequest.newBuilder().setOpen(check)))
                .getStore()
                .getOpened()
                .getFilesList())
        .allMatch(file -> file.getManifest().getKey().isEmpty())
        .extracting(NamedFile::getPath)
        .containsExactly("/claims/motor/a");
  }

  @Test
  void aClosedPartStaysClosedWhenItsFolderIsReplaced() {
    seat.have(ANN, share("/claims", "everyone", true));
    seat.have(ANN, unshare("/claims/medical", "everyone"));
    putClaims(ANN);
    seat.have(BOB, open("/claims/motor"));
    assertThat(listed(BOB, "/claims")).containsExactly("/claims/medical", "/claims/motor");
    assertThat(refusal(BOB, open("/claims"))).startsWith("/claims/medical belongs to ann");
    assertThat(refusal(BOB, list("/claims/medical"))).startsWith("/claims/medical belongs to ann");
    assertThat(refusal(BOB, Asks.move("/claims/medical", "/claims/open")))
        .contains("bob may not write");
    assertThat(refusal(BOB, Asks.begin(BeginPut.newBuilder().setPath("/claims").setReplace(true))))
        .contains("bob may not write");
  }

  @Test
  void aWriterChangesFilesButNotWhoReadsThem() {
    seat.have(ANN, share("/claims", "bob", false));
    assertThat(refusal(BOB, Asks.remove("/claims/motor"))).contains("bob may not write");
    seat.have(ANN, share("/claims", "bob", true));
    seat.have(ANN, share("/claims/motor", "eve", false));
    Asks.put(seat, BOB, "/claims/new");
    Asks.put(seat, BOB, "/bobs/file");
    seat.have(BOB, Asks.move("/claims/new", "/claims/medical/new"));
    for (String wider : List.of("/claims/motor/new", "/bobs/new", "/new")) {
      assertThat(refusal(BOB, Asks.move("/claims/medical/new", wider)))
          .contains("ann, who alone may move it");
    }
    assertThat(refusal(BOB, share("/claims/medical/new", "eve", false))).contains("only its owner");
    assertThat(refusal(BOB, Asks.remove("/claims"))).contains("not move or remove");
    seat.have(BOB, Asks.remove("/claims/medical"));
    var trash = ListFiles.newBuilder().setPath("/").setTrash(true);
    assertThat(
            seat.have(EVE, Asks.store(StoreRequest.newBuilder().setList(trash)))
                .getStore()
                .getListing()
                .getEntriesList())
        .isEmpty();
    var restore =
        StoreRequest.newBuilder()
            .setRestore(Restore.newBuilder().setPath("/claims/medical").setTo("/back"));
    assertThat(refusal(BOB, Asks.store(restore))).contains("nothing of yours");
    seat.have(ANN, Asks.store(restore));
  }

  @Test
  void unsharingReachesAllThatIsBelowAndSaysWhatIsLeft() {
    seat.have(ADMIN, group(false, "bob"));
    seat.have(ANN, share("/claims/motor/a", "bob", false));
    seat.have(ANN, share("/claims", "bob", false));
    seat.have(ANN, share("/claims", "team", false));
    assertThat(seat.have(ANN, unshare("/claims", "bob")).getStore().getNotice())
        .isEqualTo("bob can still read /claims, which is shared with team.");
    assertThat(refusal(ANN, unshare("/claims", "bob"))).endsWith("by name, but with team");
    seat.have(ADMIN, group(true, "bob"));
    assertThat(refusal(BOB, open("/claims/motor/a"))).contains("not shared");
  }

  @Test
  void aGroupThatIsMadeAgainHasNoRightsEvenInTheTrash() {
    seat.have(ADMIN, group(false, "bob"));
    seat.have(ANN, share("/claims/motor", "team", false));
    seat.have(ANN, share("/claims/medical", "team", false));
    seat.have(BOB, open("/claims/medical"));
    seat.have(ANN, Asks.remove("/claims/medical"));
    seat.have(ADMIN, group(true));
    seat.have(ADMIN, group(false, "eve"));
    seat.have(
        ANN,
        Asks.store(
            StoreRequest.newBuilder().setRestore(Restore.newBuilder().setPath("/claims/medical"))));
    assertThat(listed(EVE, "/")).isEmpty();
  }

  @Test
  void aRestoredRightCanBeTakenFromSomeoneWhoWasNotAddedAgain() {
    var restored = StoreRecord.newBuilder();
    restored.getChangeRightsBuilder().setPath("/claims").setName("leaver");
    var _ = seat.coordinator.catalogue().apply(restored.build(), ANN, 0);

    assertThat(refusal(ANN, unshare("/claims", "laever"))).contains("no user or group");
    seat.have(ANN, unshare("/claims", "leaver"));
    assertThat(seat.coordinator.catalogue().names.get("/claims").hasSharing()).isFalse();
  }

  @Test
  void namesThatMeanNobodyOrTwoAreRefused() {
    seat.have(ADMIN, group(false, "bob"));
    assertThat(refusal(ANN, share("/claims", "bbo", false))).contains("no user or group named bbo");
    assertThat(refusal(ANN, share("/claims", "*", false))).contains("no user or group");
    assertThat(refusal(ANN, chown("/claims", "team"))).contains("one user");
    assertThat(refusal(ADMIN, group(false, "eve", "nobody"))).contains("no user named nobody");
    assertThat(refusal(BOB, group(false, "eve"))).contains("administrator");
    assertThat(
            refusal(
                ADMIN,
                access(
                    AccessRequest.newBuilder().setAddUser(AddUser.newBuilder().setName("team")))))
        .contains("taken");
    assertThat(seat.coordinator.catalogue().names.groups.get("team").getMembersList())
        .containsExactly("bob");
  }

  @Test
  void aWritersJobIsRefusedIfItWouldTakeAnOutputFromItsOwner() {
    seat.have(ANN, Asks.remove("/claims/motor/a"));
    seat.have(ANN, share("/claims", "bob", true));
    Asks.put(seat, BOB, "/bobs");
    var job = Asks.job("/claims/motor").setReplace(true).clearMaps().addInputs("/bobs");
    assertThat(refusal(BOB, Asks.submit(job)))
        .contains("ann, who may not read all of this job's input");
  }

  @Test
  void aJobCannotShipAnothersCode() {
    var job = Asks.job("/out").addShipped(ShippedFile.newBuilder().setPath("/.code/ann/1234"));
    assertThat(refusal(BOB, Asks.submit(job))).contains("belongs under /.code/bob");
  }

  @Test
  void rightsAndTheirWeightOutliveASnapshot() {
    seat.have(ADMIN, group(false, "eve"));
    seat.have(ANN, share("/claims/motor/a", "team", false));
    putClaims(ANN);
    seat.have(ANN, chown("/claims", "bob"));
    long weight = seat.coordinator.catalogue().names.footprint();
    seat.coordinator.restore(seat.coordinator.snapshot());
    seat.failOver();
    assertThat(seat.coordinator.catalogue().names.footprint()).isEqualTo(weight);
    seat.have(BOB, open("/claims"));
    seat.have(EVE, open("/claims/motor/a"));
    assertThat(listed(ANN, "/")).isEmpty();
  }

  /** The checks skip what they take to be uniform, and the report skips nothing. */
  @Test
  void afterAnyChangesReadsAgreeWithTheRightsThatAreShown() {
    var random = new Random(1);
    List<Identity> users = List.of(ANN, BOB, EVE, ADMIN);
    Supplier<String> paths =
        () ->
            "/"
                + random
                    .ints(random.nextInt(4), 0, 2)
                    .mapToObj(Integer::toString)
                    .collect(Collectors.joining("/"));
    seat.have(ADMIN, group(false, "bob", "eve"));
    int granted = 0;
    for (int step = 0; step < 1_500; step++) {
      Identity user = users.get(random.nextInt(users.size()));
      String path = paths.get();
      String name = List.of("ann", "bob", "eve", "team", "everyone").get(random.nextInt(5));
      seat.ask(
          user,
          switch (random.nextInt(15)) {
            case 0, 1, 2 -> {
              Reply begun =
                  seat.ask(user, Asks.begin(BeginPut.newBuilder().setPath(path).setReplace(true)));
              var commit =
                  CommitPut.newBuilder().setLease(begun.getStore().getPutBegun().getLease());
              List.of("0/0", "0/1", "1").forEach(file -> commit.addFilesBuilder().setName(file));
              yield Asks.commit(commit);
            }
            case 3, 4 -> share(path, name, random.nextBoolean());
            case 5 -> unshare(path, name);
            case 6 -> chown(path, name);
            case 7 -> Asks.move(path, paths.get());
            case 8 -> Asks.remove(path);
            case 9 -> restore(path);
            case 12, 13 -> snapshot(path, random.nextInt(3) == 0);
            case 14 -> open(path + "@q" + paths.get());
            case 10 -> list(path + "/*");
            default ->
                Asks.store(
                    StoreRequest.newBuilder()
                        .setOpen(OpenFiles.newBuilder().setPath(path).setKeptStates(true)));
          });
      List<NamedFile> files = seat.ask(ADMIN, open(path)).getStore().getOpened().getFilesList();
      Identity reader = users.get(random.nextInt(3));
      if (!seat.ask(reader, open(path)).hasRefusal()) {
        granted++;
        assertThat(files).allMatch(file -> isShownAsReader(reader, file.getPath()));
      } else if (files.size() == 1 && files.getFirst().getPath().equals(path)) {
        assertThat(isShownAsReader(reader, path)).isFalse();
      }
      Catalogue catalogue = seat.coordinator.catalogue();
      assertThat(Catalogue.restore(catalogue.snapshot()).names.footprint())
          .isEqualTo(catalogue.names.footprint());
    }
    assertThat(granted).isBetween(100, 1_000);
  }

  private boolean isShownAsReader(Identity user, String path) {
    List<String> own = List.of("*", user.name(), user.equals(ANN) ? "" : "@team");
    return new Rights(seat.coordinator.catalogue().names)
        .report(path, ADMIN).getRightsList().stream()
            .anyMatch(right -> own.contains(right.getGrant().getPrincipal()));
  }

  @Test
  void aSnapshotIsReadByWhoeverMayReadAllOfItsFolder() {
    seat.have(ANN, snapshot("/claims", false));
    assertThat(refusal(BOB, open("/claims@q/motor/a")))
        .isEqualTo(refusal(BOB, list("/claims@q/none")))
        .contains("not shared with bob");
    assertThat(refusal(BOB, Asks.submit(Asks.job("/out").addInputs("/claims@q"))))
        .contains("not shared with bob");
    assertThat(
            seat.have(BOB, Asks.store(StoreRequest.newBuilder().setListSnapshots("/")))
                .getStore()
                .getSnapshots()
                .getSnapshotsList())
        .isEmpty();
    seat.have(ANN, share("/claims", "bob", true));
    seat.have(BOB, open("/claims@q"));
    assertThat(refusal(BOB, snapshot("/claims", true))).contains("only its owner");
    seat.have(ANN, unshare("/claims/medical", "bob"));
    assertThat(refusal(BOB, open("/claims@q/medical"))).contains("not shared");
    seat.have(ANN, Asks.remove("/claims/medical"));
    assertThat(refusal(BOB, open("/claims@q/medical"))).contains("not shared");
  }

  @ParameterizedTest
  @ValueSource(strings = {"removed", "purged", "moved", "replaced"})
  void sharingAFolderOpensNothingThatHadLeftIt(String how) {
    seat.have(ANN, share("/claims", "eve", false));
    seat.have(ANN, snapshot("/claims", false));
    switch (how) {
      case "removed" -> seat.have(ANN, Asks.remove("/claims/medical"));
      case "purged" -> seat.have(ANN, purge("/claims/medical/a"));
      case "moved" -> seat.have(ANN, Asks.move("/claims/medical", "/private"));
      default -> putClaims(ANN);
    }
    String notice = notice(ANN, share("/claims", "bob", false));
    seat.coordinator.restore(seat.coordinator.snapshot());
    seat.failOver();

    for (var way :
        List.of(
            open("/claims@q/medical/a"),
            list("/claims@q"),
            Asks.store(StoreRequest.newBuilder().setShowRights("/claims@q")),
            Asks.store(StoreRequest.newBuilder().setFsck(Fsck.newBuilder().setPath("/claims@q"))),
            share("/claims@q", "bob", false),
            Asks.submit(Asks.job("/out").addInputs("/claims@q/*/a")))) {
      assertThat(refusal(BOB, way)).as("%s", way).contains("not shared with bob");
    }
    assertThat(notice).contains("stay closed to bob", "/claims@q");
    assertThat(refusal(EVE, open("/claims@q"))).contains("not shared with eve");
    seat.have(ANN, share("/claims@q", "eve", false));
    seat.have(EVE, open("/claims@q"));
    assertThat(refusal(EVE, share("/claims@q", "bob", false))).contains("only its owner");
  }

  @ParameterizedTest
  @CsvSource({"/claims,everyone", "/claims/motor,team", "/claims@q,everyone", "/claims@q,bob"})
  void aSnapshotThatWasClosedIsNotOpenedAgainWithItsFolder(String closed, String name) {
    seat.have(ADMIN, group(false, "bob"));
    seat.have(ANN, share("/claims", name, false));
    seat.have(ANN, share("/claims", "eve", false));
    seat.have(ANN, snapshot("/claims", false));
    seat.have(BOB, open("/claims@q"));
    seat.have(ANN, unshare(closed, name));
    assertThat(refusal(BOB, open("/claims@q"))).contains("not shared");
    seat.have(EVE, open("/claims@q"));
    seat.have(ANN, share("/claims@q", "eve", false));
    seat.have(ANN, purge("/claims/motor"));
    seat.have(ANN, share("/claims", "bob", false));
    assertThat(refusal(BOB, open("/claims@q"))).contains("not shared");
    seat.have(EVE, open("/claims@q"));
  }

  @Test
  void aSnapshotIsSharedByItsNameUntilThatRightIsTakenAway() {
    seat.have(ADMIN, group(false, "bob"));
    seat.have(ANN, snapshot("/claims", false));
    for (var end : List.of(unshare("/claims@q", "team"), unshare("/claims", "team"), group(true))) {
      seat.have(ANN, share("/claims@q", "team", false));
      seat.have(BOB, open("/claims@q"));
      assertThat(refusal(BOB, open("/claims"))).contains("not shared");
      assertThat(notice(ANN, unshare("/claims", "bob"))).startsWith("bob can still read /claims@q");
      assertThat(
              new Rights(seat.coordinator.catalogue().names)
                  .report("/claims@q", BOB)
                  .getRightsList())
          .extracting(right -> right.getGrant().getPrincipal())
          .containsExactly("ann", "@team");
      seat.have(ADMIN, end);
      seat.have(ADMIN, group(false, "bob"));
      assertThat(refusal(BOB, open("/claims@q"))).contains("not shared");
    }
  }

  @Test
  void aPurgeNamesTheSnapshotsThatStillHoldItsFiles() {
    seat.have(ANN, share("/claims", "bob", true));
    Asks.put(seat, BOB, "/claims/motor/a");
    seat.have(ANN, unshare("/claims", "bob"));
    for (String path : List.of("/claims", "/claims/medical", "/claims/motor")) {
      seat.have(ANN, snapshot(path, false));
    }
    Asks.put(seat, ANN, "/claims/later");
    assertThat(notice(ANN, purge("/claims/later"))).isEmpty();
    seat.have(ANN, Asks.move("/claims/medical/a", "/moved"));
    assertThat(notice(ANN, Asks.remove("/moved"))).isEmpty();
    var empty = StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.newBuilder().setPath("/"));
    assertThat(notice(ANN, Asks.store(empty))).contains(": /claims/medical@q, /claims@q. ");
    seat.have(ANN, share("/claims", "bob", true));
    seat.have(ANN, share("/claims/motor@q", "bob", false));
    assertThat(notice(BOB, purge("/claims/motor/*"))).contains(": /claims/motor@q and 1 more. ");
  }

  @Test
  void whatOnlyASnapshotHadIsNotOpenedByComingBackFromTags() {
    var found = SalvagedFiles.newBuilder();
    found
        .addFoldersBuilder()
        .setId(2)
        .setName("/data")
        .getSharingBuilder()
        .addGrantsBuilder()
        .setPrincipal("bob");
    found.addFoldersBuilder().setId(3).setName("/data/claims@q");
    for (var folder : found.getFoldersBuilderList()) {
      folder.setParent(TaggedTree.TRASH).setOwner("ann");
      found.addFilesBuilder().setName("a").setParent(folder.getId()).setOwner("ann");
    }
    seat.have(
        ADMIN,
        Asks.store(StoreRequest.newBuilder().setSalvage(Salvage.newBuilder().addFound(found))));
    seat.have(ANN, open("/recovered-trash/data/claims@q/a"));
    assertThat(refusal(BOB, open("/recovered-trash/data/claims@q/a"))).contains("not shared");
  }

  private String notice(Identity user, Request.Builder request) {
    return seat.have(user, request).getStore().getNotice();
  }

  private static Request.Builder purge(String path) {
    return Asks.store(
        StoreRequest.newBuilder()
            .setRemove(Remove.newBuilder().setPath(path).setRecursive(true).setPurge(true)));
  }

  @Test
  void whoeverTakesAFoldersNameGetsNoneOfItsSnapshots() {
    seat.have(ANN, snapshot("/claims", false));
    for (Identity next : List.of(BOB, ANN)) {
      seat.have(ADMIN, Asks.remove("/claims"));
      putClaims(next);
      seat.have(next, share("/claims", "everyone", false));
      assertThat(refusal(BOB, open("/claims@q"))).contains("not shared");
      seat.have(ANN, open("/claims@q"));
    }
  }

  @Test
  void nothingChangesOrHidesASnapshot() {
    seat.have(ANN, snapshot("/claims", false));
    for (String path : List.of("/claims@q", "/claims@q/motor/a")) {
      for (var change :
          List.of(
              Asks.remove(path),
              Asks.move(path, "/x"),
              Asks.move("/claims/motor", path),
              share(path, "bob", true),
              share("/claims@q/motor", "bob", false),
              chown(path, "bob"),
              Asks.begin(BeginPut.newBuilder().setPath(path).setReplace(true)),
              Asks.submit(Asks.job(path)),
              snapshot(path, false),
              Asks.remove("/claims@q/*"))) {
        assertThat(refusal(ANN, change)).as("%s", change).contains("is a snapshot");
      }
    }
  }

  private static Request.Builder snapshot(String path, boolean remove) {
    return Asks.store(
        StoreRequest.newBuilder()
            .setChangeSnapshot(
                SnapshotChange.newBuilder().setPath(path).setName("q").setRemove(remove)));
  }

  @Test
  void aRestoreOpensNothingThatWasClosed() {
    seat.have(ANN, share("/claims", "bob", false));
    seat.have(ANN, unshare("/claims/medical", "bob"));
    seat.have(ANN, Asks.remove("/claims/medical/a"));
    seat.have(ANN, Asks.remove("/claims/medical"));
    seat.have(ANN, restore("/claims/medical/a"));
    assertThat(refusal(BOB, open("/claims/medical/a"))).contains("not shared");
  }

  @Test
  void unsharingReachesTheTrash() {
    seat.have(ANN, share("/claims", "bob", false));
    putClaims(ANN);
    seat.have(ANN, share("/claims/motor", "eve", false));
    seat.have(ANN, Asks.remove("/claims/motor"));
    seat.have(ANN, unshare("/claims", "eve"));
    seat.have(ANN, unshare("/claims/medical", "bob"));
    seat.have(ANN, restore("/claims/motor"));
    assertThat(refusal(EVE, open("/claims/motor"))).contains("not shared");

    seat.have(ANN, Asks.move("/claims", "/newer"));
    seat.have(ANN, restore("/claims"));
    seat.have(BOB, open("/claims/motor"));
    assertThat(refusal(BOB, open("/claims/medical"))).contains("not shared");
  }

  private static Request.Builder restore(String path) {
    return Asks.store(StoreRequest.newBuilder().setRestore(Restore.newBuilder().setPath(path)));
  }

  private void putClaims(Identity user) {
    seat.have(
        user, Asks.commit(Asks.begun(seat, user, "/claims", List.of("medical/a", "motor/a"))));
  }

  private String refusal(Identity user, Request.Builder request) {
    return seat.ask(user, request).getRefusal().getMessage();
  }

  private List<String> listed(Identity user, String path) {
    return seat.have(user, list(path)).getStore().getListing().getEntriesList().stream()
        .map(Entry::getPath)
        .toList();
  }

  private static Request.Builder open(String path) {
    return Asks.store(StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(path)));
  }

  private static Request.Builder list(String path) {
    return Asks.store(StoreRequest.newBuilder().setList(ListFiles.newBuilder().setPath(path)));
  }

  private static Request.Builder share(String path, String name, boolean write) {
    return change(RightsChange.newBuilder().setWrite(write), path, name);
  }

  private static Request.Builder unshare(String path, String name) {
    return change(RightsChange.newBuilder().setKind(RightsChange.Kind.UNSHARE), path, name);
  }

  private static Request.Builder chown(String path, String name) {
    return change(RightsChange.newBuilder().setKind(RightsChange.Kind.CHOWN), path, name);
  }

  private static Request.Builder change(RightsChange.Builder change, String path, String name) {
    return Asks.store(
        StoreRequest.newBuilder().setChangeRights(change.setPath(path).setName(name)));
  }

  private static Request.Builder group(boolean remove, String... users) {
    var team = UserGroup.newBuilder().setName("team").addAllMembers(List.of(users));
    return access(
        AccessRequest.newBuilder()
            .setChangeGroup(GroupChange.newBuilder().setGroup(team).setRemove(remove)));
  }

  private static Request.Builder access(AccessRequest.Builder request) {
    return Request.newBuilder().setAccess(request);
  }
}
