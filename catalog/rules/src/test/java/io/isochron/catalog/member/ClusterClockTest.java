package io.isochron.catalog.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.disk.Disk;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusterClockTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final List<String> MOST = List.of("a", "b");
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Duration A_FEW_ROUNDS = Duration.ofSeconds(3);

  private final SimWorld world = new SimWorld(1);
  private final SimNetwork network = new SimNetwork(world);
  private final Map<String, SimProcess> processes = new TreeMap<>();
  private final Map<String, SimDisk> disks = new TreeMap<>();
  private final Map<String, ClusterClock> clocks = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(ints = {20, -20, 3600, -3600})
  void oneSteppedClockNeverDecidesTheTime(int seconds) {
    play(
        truth -> {
          processes.get("a").stepClock(Duration.ofSeconds(seconds));
          assertThatThrownBy(clocks.get("a")::instant).hasMessageContaining("comparing its clock");
          truth.sleep(Duration.ofMillis(200));
          requireAllShow(truth.now());
          assertThat(clocks.get("a").error())
              .isCloseTo(Duration.ofSeconds(seconds), ClusterClock.TOLERANCE);
          assertThat(clocks.get("b").error()).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {20, -20, 3600, -3600})
  void whenTheOnlyTwoLeftDisagreeTheTimeRunsOn(int seconds) {
    play(
        truth -> {
          processes.get("c").kill();
          clocks.remove("c");
          processes.get("a").stepClock(Duration.ofSeconds(seconds));
          truth.sleep(A_FEW_ROUNDS);
          requireAllShow(truth.now());

          processes.get("a").kill();
          start("a", Duration.ofSeconds(seconds));
          truth.sleep(A_FEW_ROUNDS);
          requireAllShow(truth.now());
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void twoClocksThatStepByDifferentAmountsAreNoMajority(int sign) {
    play(
        truth -> {
          processes.get("a").stepClock(Duration.ofSeconds(20L * sign));
          processes.get("b").stepClock(HOUR.multipliedBy(sign));
          truth.sleep(A_FEW_ROUNDS.multipliedBy(10));
          requireAllShow(truth.now());
        });
  }

  @Test
  void theTimeFollowsAMajority() {
    play(
        truth -> {
          processes.get("a").stepClock(HOUR);
          processes.get("b").stepClock(HOUR);
          truth.sleep(A_FEW_ROUNDS);
          requireAllShow(truth.now().plus(HOUR));
        });
  }

  @ParameterizedTest(name = "it is taken back: {0}")
  @ValueSource(booleans = {false, true})
  void aStepOfMostClocksStaysInDoubtWhileEachMemberIsRestartedInTurn(boolean isTakenBack) {
    play(
        truth -> {
          Instant before = truth.now().minusSeconds(2);
          List<String> wrong = List.of("a", "b");
          wrong.forEach(name -> processes.get(name).stepClock(HOUR));
          truth.sleep(A_FEW_ROUNDS);
          Instant stamp = clocks.get("a").instant();
          if (isTakenBack) {
            wrong.forEach(name -> processes.get(name).stepClock(HOUR.negated()));
          }
          for (String name : NAMES) {
            truth.sleep(A_FEW_ROUNDS);
            processes.get(name).kill();
            start(name, wrong.contains(name) && !isTakenBack ? HOUR : Duration.ZERO);
          }
          truth.sleep(A_FEW_ROUNDS);

          assertThat(clocks.values())
              .allMatch(clock -> clock.doubtAbout(stamp).isPresent())
              .allMatch(clock -> clock.doubtAbout(before).isEmpty());
          if (!isTakenBack) {
            processes.get("c").stepClock(HOUR);
            truth.sleep(A_FEW_ROUNDS);
            assertThat(clocks.values()).allMatch(clock -> clock.doubtAbout(stamp).isEmpty());
          }
        });
  }

  @ParameterizedTest(name = "by {0} s, and then {1} clocks are wrong")
  @CsvSource({"3600, 0", "3600, 2", "3600, 3", "-3600, 0", "-3600, 2", "-3600, 3"})
  void aStepOfMostClocksStaysInDoubtThoughAllMembersRestartAtOnce(int seconds, int stillWrong) {
    play(
        truth -> {
          Instant before = truth.now().minusSeconds(2);
          Instant lastStamp = truth.now();
          clocks.values().forEach(clock -> clock.watch(() -> lastStamp));
          truth.sleep(A_FEW_ROUNDS);
          Duration step = Duration.ofSeconds(seconds);
          MOST.forEach(name -> processes.get(name).stepClock(step));
          truth.sleep(A_FEW_ROUNDS.multipliedBy(4));
          Instant time = truth.now();
          Instant stamp = Collections.max(List.of(time, clocks.get("a").instant()));
          for (int restart = 0; restart < 2; restart++) {
            restartAll(NAMES.subList(0, stillWrong), step);
            truth.sleep(A_FEW_ROUNDS);
            assertThat(clocks.values())
                .allMatch(
                    clock -> clock.doubtAbout(time).filter(it -> it.covers(stamp)).isPresent())
                .allMatch(clock -> clock.doubtAbout(before).isEmpty());
          }
        });
  }

  @Test
  void aDoubtFromBeforeARestartCoversLaterTimesOnlyUntilAllClocksAgree() {
    play(
        truth -> {
          MOST.forEach(name -> processes.get(name).stepClock(HOUR));
          truth.sleep(A_FEW_ROUNDS);
          restartAll(MOST, HOUR);
          truth.sleep(A_FEW_ROUNDS.multipliedBy(4));
          Instant disputed = clocks.get("a").instant();
          processes.get("c").stepClock(HOUR);
          truth.sleep(A_FEW_ROUNDS.multipliedBy(4));
          assertThat(clocks.values())
              .allMatch(clock -> clock.doubtAbout(disputed).isPresent())
              .allMatch(clock -> clock.doubtAbout(clock.instant()).isEmpty());
        });
  }

  @ParameterizedTest(name = "after {0} ms, and all restart: {1}")
  @CsvSource({"1200, false", "10000, false", "10000, true"})
  void aStepThatWasTakenBackIsKnownToAMemberThatWasCutOff(int millis, boolean allRestart) {
    play(
        truth -> {
          MOST.forEach(name -> network.cut("c", name));
          MOST.forEach(name -> processes.get(name).stepClock(HOUR));
          truth.sleep(Duration.ofMillis(millis));
          Instant stamp = clocks.get("a").instant();
          MOST.forEach(name -> processes.get(name).stepClock(HOUR.negated()));
          truth.sleep(A_FEW_ROUNDS);
          network.heal();
          if (allRestart) {
            restartAll(List.of(), Duration.ZERO);
          }
          truth.sleep(A_FEW_ROUNDS);
          assertThat(clocks.values()).allMatch(clock -> clock.doubtAbout(stamp).isPresent());
        });
  }

  @Test
  void aMemberThatHeardOnlyOneOfTheSteppedClocksLearnsOfTheStep() {
    play(
        truth -> {
          network.cut("c", "b");
          MOST.forEach(name -> processes.get(name).stepClock(HOUR));
          truth.sleep(A_FEW_ROUNDS);
          Instant time = truth.now();
          Instant stamp = clocks.get("b").instant();
          processes.get("a").kill();
          network.heal();
          truth.sleep(A_FEW_ROUNDS);
          assertThat(clocks.get("c").doubtAbout(time).filter(it -> it.covers(stamp))).isPresent();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3600, -3600})
  void twoMembersThatStartWithClocksThatDisagreeWaitForTheThird(int seconds) {
    play(
        truth -> {
          List.of("a", "b").forEach(name -> network.cut("c", name));
          restartAll(List.of("a"), Duration.ofSeconds(seconds));
          truth.sleep(A_FEW_ROUNDS);
          assertThatThrownBy(clocks.get("b")::instant).hasMessageContaining("comparing its clock");
          network.heal();
          truth.sleep(A_FEW_ROUNDS);
          requireAllShow(truth.now());
          assertThat(clocks.values()).allMatch(clock -> clock.doubtAbout(truth.now()).isEmpty());
        });
  }

  @Test
  void aMemberThatCannotStoreAStepHasNoTimeAndSaysWhy() {
    play(
        truth -> {
          disks.get("a").capacity(0);
          MOST.forEach(name -> processes.get(name).stepClock(HOUR));
          truth.sleep(A_FEW_ROUNDS);
          assertThatThrownBy(clocks.get("a")::instant).hasMessageContaining("comparing its clock");
          assertThat(NAMES).filteredOn(it -> clocks.get(it).isHeldUpByDisk()).containsExactly("a");
          disks.get("a").capacity(Long.MAX_VALUE);
          truth.sleep(A_FEW_ROUNDS.multipliedBy(4));
          assertThat(clocks.get("a").isHeldUpByDisk()).isFalse();
          requireAllShow(truth.now().plus(HOUR));
        });
  }

  @Test
  @ExpectedToFail("a backup holds the stamps, but not the members' doubts about them")
  void aStepThatWasTakenBackStaysInDoubtOnTheNewDisksOfARestore() {
    play(
        truth -> {
          MOST.forEach(name -> processes.get(name).stepClock(HOUR));
          truth.sleep(A_FEW_ROUNDS);
          Instant stamp = clocks.get("a").instant();
          MOST.forEach(name -> processes.get(name).stepClock(HOUR.negated()));
          truth.sleep(A_FEW_ROUNDS);
          disks.clear();
          restartAll(List.of(), Duration.ZERO);
          clocks.values().forEach(clock -> clock.watch(() -> stamp));
          truth.sleep(A_FEW_ROUNDS);
          assertThat(clocks.get("a").doubtAbout(stamp)).isPresent();
        });
  }

  @Test
  void aStepThatEveryClockTookLeavesNoDoubtAfterARestart() {
    play(
        truth -> {
          MOST.forEach(name -> processes.get(name).stepClock(HOUR));
          truth.sleep(A_FEW_ROUNDS);
          Instant stamp = clocks.get("a").instant();
          processes.get("c").stepClock(HOUR);
          truth.sleep(A_FEW_ROUNDS);
          restartAll(NAMES, HOUR);
          truth.sleep(A_FEW_ROUNDS);
          assertThat(clocks.values()).allMatch(clock -> clock.doubtAbout(stamp).isEmpty());
        });
  }

  @Test
  @ExpectedToFail("it looks exactly like a step of the other clock, which must cost nothing")
  void aStepOfMostClocksWhileAllMembersAreDownIsInDoubt() {
    play(
        truth -> {
          restartAll(MOST, HOUR);
          truth.sleep(A_FEW_ROUNDS);
          assertThat(clocks.get("a").doubtAbout(clocks.get("a").instant())).isPresent();
        });
  }

  @Test
  void aConfirmedClockIsReadAsItIsAndNobodyIsAsked() {
    play(
        truth -> {
          NAMES.forEach(name -> network.cut("a", name));
          truth.sleep(A_FEW_ROUNDS);
          assertThat(clocks.get("a").instant()).isEqualTo(truth.now());
        });
  }

  private void requireAllShow(Instant time) {
    clocks.forEach(
        (name, clock) ->
            assertThat(Duration.between(time, clock.instant()).abs())
                .as(name)
                .isLessThan(ClusterClock.TOLERANCE));
  }

  private void play(Consumer<Scheduler> test) {
    world.run(
        Duration.ofMinutes(1),
        truth -> {
          NAMES.forEach(name -> start(name, Duration.ZERO));
          truth.sleep(A_FEW_ROUNDS);
          test.accept(truth);
        });
  }

  private void restartAll(List<String> wrong, Duration error) {
    processes.values().forEach(SimProcess::kill);
    disks.values().forEach(SimDisk::powerLoss);
    NAMES.forEach(name -> start(name, wrong.contains(name) ? error : Duration.ZERO));
  }

  private void start(String name, Duration error) {
    SimProcess process = world.newProcess(name);
    process.stepClock(error);
    List<String> others = NAMES.stream().filter(other -> !other.equals(name)).toList();
    Disk disk = disks.computeIfAbsent(name, _ -> new SimDisk(1)).mount();
    ClusterClock clock =
        new ClusterClock(network.attach(process, name), process, disk, () -> Optional.of(others));
    clock.start();
    processes.put(name, process);
    clocks.put(name, clock);
  }
}
