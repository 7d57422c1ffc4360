package io.isochron.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.wire.RecentChanges;
import io.isochron.catalog.wire.Standing;
import io.isochron.catalog.wire.Standing.Electorate;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TallyTest {
  private static final Electorate THREE = new Electorate(1, Set.of("a", "b", "c"), Set.of());
  private static final Electorate JOINT =
      new Electorate(2, Set.of("a", "d", "e"), Set.of("a", "b", "c"));

  private static Standing leader(String name, long term, Electorate voters) {
    return new Standing(
        name, term, false, new Standing.Lead(9, voters), 7, 7, null, RecentChanges.ANY);
  }

  private static Standing follower(String name, long term) {
    return new Standing(name, term, true, null, 0, 0, null, RecentChanges.ANY);
  }

  private static Tally of(Standing... answers) {
    Tally tally = new Tally();
    for (Standing answer : answers) {
      tally.add(answer);
    }
    return tally;
  }

  @Test
  void aLeaderNeedsAMajorityThatKnowsNoLaterTerm() {
    Standing leader = leader("a", 5, THREE);
    assertThat(of(leader).confirmedLeader()).isNull();
    assertThat(of(leader, follower("b", 6)).confirmedLeader()).isNull();
    assertThat(of(leader, follower("b", 4)).confirmedLeader()).isEqualTo(leader);
  }

  @Test
  void aDeposedLeaderCountsOnlyTowardItsSuccessor() {
    Standing successor = leader("b", 6, THREE);
    assertThat(of(leader("a", 5, THREE), successor).confirmedLeader()).isEqualTo(successor);
  }

  @Test
  void aMemberCountsOnceAndOnlyIfItHasAVote() {
    Tally tally = of(leader("a", 5, THREE), follower("a", 5), follower("a", 5), follower("d", 5));
    assertThat(tally.confirmedLeader()).isNull();
    assertThat(tally.isQuiet(THREE)).isFalse();
  }

  @Test
  void aChangeOfVotersNeedsBothHalves() {
    Standing leader = leader("a", 5, JOINT);
    assertThat(of(leader, follower("b", 5), follower("c", 5)).confirmedLeader()).isNull();
    assertThat(of(leader, follower("d", 5), follower("e", 5)).confirmedLeader()).isNull();
    assertThat(of(leader, follower("b", 5), follower("e", 5)).confirmedLeader()).isEqualTo(leader);

    assertThat(of(follower("a", 5), follower("b", 5)).isQuiet(JOINT)).isFalse();
    assertThat(of(follower("a", 5), follower("d", 5)).isQuiet(JOINT)).isFalse();
    assertThat(of(follower("a", 5), follower("b", 5), follower("d", 5)).isQuiet(JOINT)).isTrue();
  }
}
