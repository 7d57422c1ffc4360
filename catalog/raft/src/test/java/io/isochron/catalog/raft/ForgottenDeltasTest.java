package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.FIVE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No start goes on without a delta that was acknowledged. */
@Timeout(180)
class ForgottenDeltasTest {
  private static final List<String> FOUR = FIVE.subList(0, 4);

  @TempDir Path root;

  /** Leaves all stopped, with deltas 4 to 9 on the last three members alone. */
  private static long commitOnTheLastThree(Members members) throws IOException {
    return commitOnTheLastThree(members, () -> {});
  }

  private static long commitOnTheLastThree(Members members, Runnable beforeTheStop)
      throws IOException {
    Catalog catalog = members.join("gateway-1");
    members.commit(catalog, 3);
    for (String name : List.of("catalog-3", "catalog-4")) {
      members.stop(name);
      members.copyFolder(name, "old-" + name);
      members.start(name);
      members.awaitRunning(name);
    }
    members.stopAll(FIVE.subList(0, 2));
    long deltas = members.commit(catalog, 6);
    beforeTheStop.run();
    members.stop("gateway-1");
    crash(members, "catalog-4");
    members.stopAll(FIVE);
    return deltas;
  }

  /** A member that is closed may still save a snapshot, which would stand in for its log. */
  private static void crash(Members members, String name) throws IOException {
    members.copyFolder(name, "crashed");
    members.stop(name);
    members.copyFolder("crashed", name);
  }

  private static void damageEntry(Members members, String name, String text) throws IOException {
    Path file = members.files(name, "log_").getLast();
    String bytes = Files.readString(file, ISO_8859_1);
    assertThat(bytes.contains(text)).isTrue();
    Files.writeString(file, bytes.replace(text, "?".repeat(text.length())), ISO_8859_1);
  }

  private static void fourWaitForTheFifth(Members members, long deltas) {
    FOUR.forEach(members::start);
    members.rest(Duration.ofSeconds(6));
    assertThat(FOUR).allMatch(name -> members.member(name).lifecycle().log().isEmpty());
    members.start("catalog-5");
    members.assertHolds(members.join("gateway-1"), deltas);
  }

  @Test
  void twoOldDisksOfFiveWaitForTheMemberThatHasTheDeltas() throws IOException {
    try (Members members = new Members(root, FIVE, 10_000).form()) {
      long deltas = commitOnTheLastThree(members);
      members.copyFolder("old-catalog-3", "catalog-3");
      members.copyFolder("old-catalog-4", "catalog-4");
      fourWaitForTheFifth(members, deltas);
    }
  }

  @Test
  void aDamagedLogCountsAsABadDisk() throws IOException {
    try (Members members = new Members(root, FIVE, 10_000).startingWithOneAbsent().form()) {
      long deltas = commitOnTheLastThree(members);
      members.wipe("catalog-3");
      damageEntry(members, "catalog-4", "label-5");
      fourWaitForTheFifth(members, deltas);
    }
  }

  @Test
  void damageToEveryCopyOfADeltaNeedsARecoveryWhichSaysSo() throws IOException {
    List<String> one = List.of("catalog-1");
    try (Members members = new Members(root, one, 10_000).form()) {
      members.commit(members.join("gateway-1"), 6);
      members.stop("gateway-1");
      crash(members, "catalog-1");
      damageEntry(members, "catalog-1", "label-5");

      members.start("catalog-1");
      members.awaitWaitingFor("catalog-1", "`cluster recover`");
      Recovery plan = members.admin().planRecovery();
      assertThat(plan.unheard()).containsExactly("catalog-1");
      members.admin().recover(plan, members.nodes(), members.deadline());
      members.assertHolds(members.join("gateway-1"), 4);
    }
  }

  @Test
  void aMemberKeepsCommittedEntriesThatTheOthersWentOnWithout() throws IOException {
    try (Members members = new Members(root, FIVE, 10_000).startingWithOneAbsent().form()) {
      commitOnTheLastThree(
          members,
          () ->
              members.await(
                  "catalog-5 has a snapshot of them",
                  () -> LogFaults.saveSnapshot(members.member("catalog-5")).lastDelta() > 3));
      members.copyFolder("old-catalog-3", "catalog-3");
      members.copyFolder("old-catalog-4", "catalog-4");
      FOUR.forEach(members::start);
      members.commit(members.join("gateway-1"), 1);

      members.start("catalog-5");
      members.awaitWaitingFor("catalog-5", "has committed entries that the others lack");
    }
  }
}
