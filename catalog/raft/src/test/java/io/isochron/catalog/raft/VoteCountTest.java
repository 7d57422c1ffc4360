package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.ratis.server.leader.LeaderState;
import org.junit.jupiter.api.Test;

/** Ratis may vote for itself and for another in one term, since it does those under two locks. */
class VoteCountTest {
  private static final Voters VOTERS =
      new Voters(0, Map.of("a", "a:1", "b", "b:1", "c", "c:1"), Map.of());

  private final List<Throwable> failures = new ArrayList<>();
  private final VoteCount count = new VoteCount("a", failures::add);

  private void lead(long term) {
    count.granted(term, "b");
    Object leader =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LeaderState.class},
            (self, _, _) -> System.identityHashCode(self));
    count.require((LeaderState) leader, term, VOTERS);
  }

  @Test
  void aMemberDoesNotLeadATermInWhichItVotedForAnother() {
    assertThat(count.giveAway(5)).isTrue();

    assertThatThrownBy(() -> lead(5)).hasMessageContaining("without its votes");
    lead(6);
    assertThat(failures).hasSize(1);
  }

  @Test
  void aMemberGivesNoVoteInATermThatItHasLed() {
    lead(5);

    assertThat(count.giveAway(5)).isFalse();
    assertThat(count.giveAway(6)).isTrue();
  }
}
