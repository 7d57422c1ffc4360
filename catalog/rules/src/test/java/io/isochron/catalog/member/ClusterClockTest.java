package io.isochron.catalog.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.testkit.sim.SimNetwork;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Duration A_FEW_ROUNDS = Duration.ofSeconds(3);

  private final SimClocks members = new SimClocks(1, NAMES);
  private final SimNetwork network = members.network;
  private final Map<String, SimProcess> processes = members.processes;
  private final Map<String, ClusterClock> clocks = members.clocks;

  @ParameterizedTest
  @ValueSource(ints = {20, -20, 3600, -3600})
  void oneSteppedClockNeverDecidesTheTime(int seconds) {
    members.play(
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
    members.play(
        truth -> {
          processes.get("c").kill();
          clocks.remove("c");
          processes.get("a").stepClock(Duration.ofSeconds(seconds));
          truth.sleep(A_FEW_ROUNDS);
          requireAllShow(truth.now());

          processes.get("a").kill();
          members.start("a", Duration.ofSeconds(seconds));
          truth.sleep(A_FEW_ROUNDS);
          requireAllShow(truth.now());
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void twoClocksThatStepByDifferentAmountsAreNoMajority(int sign) {
    members.play(
        truth -> {
          processes.get("a").stepClock(Duration.ofSeconds(20L * sign));
          processes.get("b").stepClock(HOUR.multipliedBy(sign));
          truth.sleep(A_FEW_ROUNDS.multipliedBy(10));
          requireAllShow(truth.now());
        });
  }

  @Test
  void theTimeFollowsAMajority() {
    members.play(
        truth -> {
          processes.get("a").stepClock(HOUR);
          processes.get("b").stepClock(HOUR);
          truth.sleep(A_FEW_ROUNDS);
          requireAllShow(truth.now().plus(HOUR));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3600, -3600})
  void twoMembersThatStartWithClocksThatDisagreeWaitForTheThird(int seconds) {
    members.play(
        truth -> {
          List.of("a", "b").forEach(name -> network.cut("c", name));
          members.restartAll(List.of("a"), Duration.ofSeconds(seconds));
          truth.sleep(A_FEW_ROUNDS);
          assertThatThrownBy(clocks.get("b")::instant).hasMessageContaining("comparing its clock");
          network.heal();
          truth.sleep(A_FEW_ROUNDS);
          requireAllShow(truth.now());
          assertThat(members.doubts(members.stamp(), members.state().stampedAt())).isFalse();
        });
  }

  @Test
  void aConfirmedClockIsReadAsItIsAndNobodyIsAsked() {
    members.play(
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
}
