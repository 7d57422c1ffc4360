package io.isochron.catalog.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.RestoredState;
import io.isochron.catalog.state.ClockDoubts.Span;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClockDoubtsTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final List<String> MOST = List.of("a", "b");
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Duration A_FEW_ROUNDS = Duration.ofSeconds(3);

  /** An entry's stamp, and the true time at which it was made. */
  private record Made(Instant stamp, Instant time) {}

  private SimClocks members = new SimClocks(1, NAMES);

  private Made log(Scheduler truth) {
    return new Made(members.stamp(), truth.now());
  }

  private boolean isDoubted(Made made) {
    return members.doubts(made.stamp, made.time);
  }

  private boolean isBelieved(Made made) {
    return !members.doubts(made.stamp, made.stamp);
  }

  /** Each member leads for a while, and logs an entry. */
  private void passTheLead(Scheduler truth) {
    for (String name : NAMES) {
      members.leader = name;
      truth.sleep(A_FEW_ROUNDS);
      members.stamp();
    }
  }

  @ParameterizedTest(name = "it is taken back: {0}")
  @ValueSource(booleans = {false, true})
  void aStepOfMostClocksStaysInDoubtWhileEachMemberIsRestartedInTurn(boolean isTakenBack) {
    members.play(
        truth -> {
          Made before = log(truth);
          members.step(MOST, HOUR);
          truth.sleep(A_FEW_ROUNDS);
          Made during = log(truth);
          if (isTakenBack) {
            members.step(MOST, HOUR.negated());
          }
          for (String name : NAMES) {
            truth.sleep(A_FEW_ROUNDS);
            members.processes.get(name).kill();
            members.start(name, MOST.contains(name) && !isTakenBack ? HOUR : Duration.ZERO);
          }
          passTheLead(truth);

          assertThat(during).matches(this::isDoubted);
          assertThat(before).matches(this::isBelieved);
          if (!isTakenBack) {
            members.step(List.of("c"), HOUR);
            truth.sleep(A_FEW_ROUNDS);
            assertThat(during).matches(this::isBelieved);
          }
        });
  }

  @ParameterizedTest(name = "by {0} s, and then {1} clocks are wrong")
  @CsvSource({"3600, 0", "3600, 2", "3600, 3", "-3600, 0", "-3600, 2", "-3600, 3"})
  void aStepOfMostClocksStaysInDoubtThoughAllMembersRestartAtOnce(int seconds, int stillWrong) {
    members.play(
        truth -> {
          Made before = log(truth);
          truth.sleep(A_FEW_ROUNDS);
          members.stamp();
          Duration step = Duration.ofSeconds(seconds);
          members.step(MOST, step);
          truth.sleep(A_FEW_ROUNDS.multipliedBy(4));
          Made during = log(truth);
          for (int restart = 0; restart < 2; restart++) {
            members.restartAll(NAMES.subList(0, stillWrong), step);
            passTheLead(truth);
            assertThat(during).matches(this::isDoubted);
            assertThat(before).matches(this::isBelieved);
            if (stillWrong < NAMES.size()) {
              assertThat(log(truth))
                  .matches(it -> isDoubted(it) || isWithin(it, ClusterClock.TOLERANCE));
            }
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3600, -3600})
  void aStepIsRememberedThoughNothingWasStampedBeforeAllMembersRestarted(int seconds) {
    members.play(
        truth -> {
          members.stamp();
          members.step(MOST, Duration.ofSeconds(seconds));
          truth.sleep(A_FEW_ROUNDS);
          members.restartAll(MOST, Duration.ofSeconds(seconds));
          truth.sleep(A_FEW_ROUNDS);
          assertThat(log(truth)).matches(this::isDoubted);
        });
  }

  @Test
  void aDoubtFromBeforeARestartCoversLaterTimesOnlyUntilAllClocksAgree() {
    members.play(
        truth -> {
          members.step(MOST, HOUR);
          truth.sleep(A_FEW_ROUNDS);
          members.restartAll(MOST, HOUR);
          truth.sleep(A_FEW_ROUNDS.multipliedBy(4));
          Made disputed = log(truth);
          members.step(List.of("c"), HOUR);
          truth.sleep(A_FEW_ROUNDS);
          assertThat(disputed).matches(this::isDoubted);
          assertThat(log(truth)).matches(this::isBelieved);
        });
  }

  @ParameterizedTest(name = "after {0} ms, and all restart: {1}")
  @CsvSource({"2200, false", "10000, false", "10000, true"})
  void aStepThatWasTakenBackIsKnownToAMemberThatWasCutOff(int millis, boolean allRestart) {
    members.play(
        truth -> {
          MOST.forEach(name -> members.network.cut("c", name));
          members.step(MOST, HOUR);
          truth.sleep(Duration.ofMillis(millis));
          Made during = log(truth);
          members.step(MOST, HOUR.negated());
          truth.sleep(A_FEW_ROUNDS);
          members.network.heal();
          if (allRestart) {
            members.restartAll(List.of(), Duration.ZERO);
          }
          passTheLead(truth);
          assertThat(during).matches(this::isDoubted);
          assertThat(log(truth)).as("a stamp that follows the wrong one").matches(this::isDoubted);
        });
  }

  @Test
  void aMemberThatHeardOnlyOneOfTheSteppedClocksLearnsOfTheStep() {
    members.play(
        truth -> {
          members.network.cut("c", "b");
          members.step(MOST, HOUR);
          truth.sleep(A_FEW_ROUNDS);
          Made during = log(truth);
          members.processes.get("a").kill();
          members.leader = "c";
          members.network.heal();
          truth.sleep(A_FEW_ROUNDS);
          assertThat(List.of(during, log(truth))).allMatch(this::isDoubted);
        });
  }

  @Test
  void mostMembersThatComeBackWithWrongClocksAreDoubtedByTheOneThatRanOn() {
    members.play(
        truth -> {
          MOST.forEach(name -> members.processes.get(name).kill());
          truth.sleep(A_FEW_ROUNDS);
          MOST.forEach(name -> members.start(name, HOUR));
          truth.sleep(Duration.ofMillis(200));
          assertThat(log(truth)).matches(this::isDoubted);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {20, -20, 200, -900})
  void twoClocksThatDriftTogetherRaiseADoubt(int millisEachSecond) {
    members.play(
        truth -> {
          Made before = log(truth);
          truth.sleep(A_FEW_ROUNDS);
          for (int second = 0; second < 200; second++) {
            members.step(MOST, Duration.ofMillis(millisEachSecond));
            truth.sleep(Duration.ofSeconds(1));
          }
          truth.sleep(A_FEW_ROUNDS);
          assertThat(log(truth)).matches(this::isDoubted);
          assertThat(before).matches(this::isBelieved);
        });
  }

  @ParameterizedTest(name = "{0} clocks, by {1} microseconds a second")
  @CsvSource({"2, 83000, true", "2, -5000, true", "1, 83000, false", "1, -500, false"})
  void slewingRaisesADoubtOnlyIfMostClocksTakeIt(int clocks, int micros, boolean isDoubted) {
    members.play(
        truth -> {
          for (int tick = 0; tick < 12_000; tick++) {
            members.slew(NAMES.subList(0, clocks), Duration.ofNanos(250L * micros));
            truth.sleep(Duration.ofMillis(250));
          }
          Made made = log(truth);
          assertThat(made).matches(isDoubted ? this::isDoubted : this::isBelieved);
          assertThat(isWithin(made, ClusterClock.TOLERANCE.multipliedBy(2)))
              .isNotEqualTo(isDoubted);
        });
  }

  /** The oscillators are slow, and NTP rightly makes up for it. */
  @Test
  void correctingTheOscillatorsRaisesNoDoubtThoughAMemberIsDead() {
    members.play(
        truth -> {
          members.processes.get("c").kill();
          for (int tick = 0; tick < 12_000; tick++) {
            members.slew(MOST, Duration.ofNanos(125_000));
            truth.sleep(Duration.ofMillis(250));
          }
          assertThat(log(truth)).matches(this::isBelieved);
        });
  }

  @Test
  void clocksThatAllDriftTogetherAreBelievedThoughOneThenGoesWrong() {
    members.play(
        truth -> {
          for (int second = 0; second < 100; second++) {
            members.step(NAMES, Duration.ofMillis(100));
            truth.sleep(Duration.ofSeconds(1));
          }
          members.step(List.of("c"), HOUR);
          truth.sleep(A_FEW_ROUNDS);
          assertThat(log(truth)).matches(this::isBelieved);
        });
  }

  @Test
  void removingTheMemberThatDisagreesDoesNotMakeAStepRight() {
    members.play(
        truth -> {
          members.step(MOST, HOUR);
          truth.sleep(A_FEW_ROUNDS);
          Made during = log(truth);
          members.voters = MOST;
          truth.sleep(A_FEW_ROUNDS);
          assertThat(during).matches(this::isDoubted);
        });
  }

  @ParameterizedTest(name = "it is taken back: {0}")
  @ValueSource(booleans = {false, true})
  void aStepStaysInDoubtOnTheNewDisksOfARestore(boolean isTakenBack) {
    members.play(
        truth -> {
          members.step(MOST, HOUR);
          truth.sleep(A_FEW_ROUNDS);
          Made during = log(truth);
          if (isTakenBack) {
            members.step(MOST, HOUR.negated());
            truth.sleep(A_FEW_ROUNDS);
          }
          members.replace(
              RestoredState.of(
                  members.state(), SimDisk.CLUSTER, members.nodes, _ -> null, _ -> true));
          members.disks.clear();
          members.restartAll(List.of(), Duration.ZERO);
          passTheLead(truth);
          assertThat(during).matches(this::isDoubted);
        });
  }

  @Test
  void aStepThatEveryClockTookLeavesNoDoubtAfterARestart() {
    members.play(
        truth -> {
          members.step(MOST, HOUR);
          truth.sleep(A_FEW_ROUNDS);
          Made during = log(truth);
          members.step(List.of("c"), HOUR);
          truth.sleep(A_FEW_ROUNDS);
          members.restartAll(NAMES, HOUR);
          passTheLead(truth);
          assertThat(during).matches(this::isBelieved);
        });
  }

  @Test
  void theDoubtsThatAFollowerStoredInFormat2GoIntoTheLog() {
    Span undone = new Span(Instant.ofEpochSecond(100), Instant.ofEpochSecond(200));
    Span disputed = new Span(Instant.ofEpochSecond(300), Instant.ofEpochSecond(400));
    SimDisk disk = new SimDisk(1);
    members.disks.put("b", disk);
    new SmallFile<>(
            disk.mount(),
            "clock-steps",
            new FileKind("STEP"),
            Codec.of(Request.InheritDoubts.class))
        .write(new Request.InheritDoubts(disputed, List.of(undone)));
    members.play(
        truth -> {
          assertThat(List.of(undone, disputed)).allMatch(it -> members.doubts(it.from(), it.to()));
          assertThat(members.doubts(undone.to(), disputed.from())).isFalse();
          assertThat(log(truth)).matches(this::isBelieved);
          assertThat(disk.mount().list()).isEmpty();
        });
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void oneWrongClockCostsNothingWhateverElseFails(long seed) {
    assertThat(underFaults(seed, 1))
        .isNotEmpty()
        .allMatch(this::isBelieved)
        .allMatch(made -> isWithin(made, ClusterClock.TOLERANCE.multipliedBy(2)));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void whileOneClockIsRightEveryWrongStampIsInDoubt(long seed) {
    assertThat(underFaults(seed, Integer.MAX_VALUE))
        .isNotEmpty()
        .allMatch(made -> isWithin(made, Duration.ofMillis(1500)) || isDoubted(made));
  }

  private static boolean isWithin(Made made, Duration error) {
    return Duration.between(made.time, made.stamp).abs().compareTo(error) <= 0;
  }

  /** Moves some clocks but never the last, and restarts, cuts off and elects members at random. */
  private List<Made> underFaults(long seed, int mostWrong) {
    List<String> names = seed % 2 == 0 ? NAMES : List.of("a", "b", "c", "d", "e");
    List<String> movable = names.subList(0, Math.min(mostWrong, names.size() - 1));
    members = new SimClocks(seed, names);
    Random random = new Random(seed);
    Map<String, Duration> errors = new HashMap<>();
    names.forEach(name -> errors.put(name, Duration.ZERO));
    List<Made> log = new ArrayList<>();
    members.play(
        truth -> {
          for (int turn = 0; turn < 60; turn++) {
            String any = names.get(random.nextInt(names.size()));
            List<String> some = movable.stream().filter(_ -> random.nextInt(4) > 0).toList();
            Duration to = Duration.ofSeconds(random.nextInt(3) * (long) random.nextInt(-30, 30));
            Duration nudge = Duration.ofMillis(random.nextInt(-400, 400));
            switch (random.nextInt(7)) {
              case 0 -> some.forEach(it -> members.step(List.of(it), to.minus(errors.put(it, to))));
              case 1, 2 -> {
                members.step(some, nudge);
                some.forEach(it -> errors.merge(it, nudge, Duration::plus));
              }
              case 3 -> {
                members.network.heal();
                members.processes.get(any).kill();
                members.start(any, errors.get(any));
              }
              case 4 -> members.network.cut(any, names.get(random.nextInt(names.size())));
              case 5 -> members.network.heal();
              default -> members.leader = any;
            }
            truth.sleep(Duration.ofMillis(random.nextInt(100, 2500)));
            try {
              log.add(log(truth));
            } catch (IsochronException e) {
              assertThat(e).hasMessageContaining("comparing its clock");
            }
          }
        });
    return log;
  }
}
