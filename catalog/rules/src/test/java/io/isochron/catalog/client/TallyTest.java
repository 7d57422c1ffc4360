package io.isochron.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.ProbeReply.Electorate;
import io.isochron.catalog.wire.RecentChanges;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TallyTest {
  private static final Electorate THREE = new Electorate(1, Set.of("a", "b", "c"), Set.of());
  private static final Electorate JOINT =
      new Electorate(2, Set.of("a", "d", "e"), Set.of("a", "b", "c"));

  private static ProbeReply leader(String name, long term, Electorate voters) {
    return new ProbeReply(
        name, term, false, new ProbeReply.Lead(9, voters), 7, 7, null, RecentChanges.ANY);
  }

  private static ProbeReply follower(String name, long term) {
    return new ProbeReply(name, term, true, null, 0, 0, null, RecentChanges.ANY);
  }

  private static Tally of(ProbeReply... answers) {
    Tally tally = new Tally();
    for (ProbeReply answer : answers) {
      tally.add(answer);
    }
    return tally;
  }

  @Test
  void aLeaderNeedsAMajorityThatKnowsNoLaterTerm() {
    ProbeReply leader = leader("a", 5, THREE);
    assertThat(of(leader).confirmedLeader()).isNull();
    assertThat(of(leader, follower("b", 6)).confirmedLeader()).isNull();
    assertThat(of(leader, follower("b", 4)).confirmedLeader()).isEqualTo(leader);
  }

  @Test
  void aDeposedLeaderCountsOnlyTowardItsSuccessor() {
    ProbeReply successor = leader("b", 6, THREE);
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
    ProbeReply leader = leader("a", 5, JOINT);
    assertThat(of(leader, follower("b", 5), follower("c", 5)).confirmedLeader()).isNull();
    assertThat(of(leader, follower("d", 5), follower("e", 5)).confirmedLeader()).isNull();
    assertThat(of(leader, follower("b", 5), follower("e", 5)).confirmedLeader()).isEqualTo(leader);

    assertThat(of(follower("a", 5), follower("b", 5)).isQuiet(JOINT)).isFalse();
    assertThat(of(follower("a", 5), follower("d", 5)).isQuiet(JOINT)).isFalse();
    assertThat(of(follower("a", 5), follower("b", 5), follower("d", 5)).isQuiet(JOINT)).isTrue();
  }
}
