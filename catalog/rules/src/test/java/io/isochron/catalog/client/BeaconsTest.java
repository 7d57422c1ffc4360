package io.isochron.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.RecentChanges;
import io.isochron.core.run.SharedWords;
import java.util.AbstractList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BeaconsTest {
  @Test
  void aLeaderThatIsDeposedDuringAReadShowsNothingThatItAppliedAsAFollower() {
    try (Beacon beacon = Beacon.create()) {
      beacon.showTerm(1);
      beacon.showApplied(5, 5, 5);
      Beacon.View view = new Beacon.View(SharedWords.open(beacon.name()).orElseThrow());
      List<Beacon.View> deposedOnceRead =
          new AbstractList<>() {
            private boolean isRead;

            @Override
            public Beacon.View get(int index) {
              isRead = true;
              return view;
            }

            @Override
            public int size() {
              if (isRead) {
                beacon.showTerm(2);
                beacon.showApplied(9, 9, 9);
              }
              return 1;
            }
          };
      var lead = new ProbeReply.Lead(5, new ProbeReply.Electorate(1, Set.of("a"), Set.of()));

      assertThat(new Beacons.Quorum(1, lead, view, deposedOnceRead).readIndex())
          .isIn(5L, Freshness.UNKNOWN);
    }
  }

  @Test
  void onlyTheRunThatLedAnswersAsTheLeader() {
    try (Beacon leading = Beacon.create();
        Beacon restarted = Beacon.create()) {
      leading.showApplied(9, 9, 9);
      restarted.showApplied(5, 5, 5);
      var voters = new ProbeReply.Electorate(1, Set.of("a", "b", "c"), Set.of());
      var lead = new ProbeReply.Lead(9, voters);
      var late = new ProbeReply("a", 1, false, lead, 9, 9, leading.name(), RecentChanges.ANY);
      Beacons beacons = new Beacons(Beacon.Finder.SHARED_MEMORY);
      beacons.note(late);
      assertThat(beacons.witnessesOf(late, voters)).hasSize(1);

      beacons.note(new ProbeReply("a", 1, false, null, 5, 5, restarted.name(), RecentChanges.ANY));
      assertThat(beacons.witnessesOf(late, voters)).isEmpty();
    }
  }

  @Test
  void aLeadersBeaconAnswersAsItWouldUntilItsTermOrVotersChange() {
    try (Beacon beacon = Beacon.create()) {
      beacon.showTerm(1);
      beacon.beginChange(6, 3);
      beacon.showChanged(66, 6);
      beacon.showApplied(8, 7, 6);
      Beacon.View view = new Beacon.View(SharedWords.open(beacon.name()).orElseThrow());
      var voters = new ProbeReply.Electorate(1, Set.of("a", "b", "c"), Set.of());
      var witness = new Beacons.Witness("a", beacon.name(), view, 1, voters);

      var lead = new ProbeReply.Lead(8, voters);
      assertThat(witness.answer(view.look(5), 8))
          .isEqualTo(new ProbeReply("a", 1, false, lead, 7, 6, null, new RecentChanges(3, 0b100)));
      assertThat(witness.answer(view.look(6), 8).changes()).isEqualTo(new RecentChanges(3, 0));
      beacon.beginChange(9, 4);
      assertThat(witness.answer(view.look(5), 8).changes())
          .as("during a change")
          .isEqualTo(RecentChanges.ANY);

      beacon.showVoters(10);
      assertThat(witness.answer(view.look(5), 8)).isNull();
      var follower = new Beacons.Witness("a", beacon.name(), view, 1, null);
      assertThat(follower.answer(view.look(5), 8)).isNotNull();
      for (long end = 7; end <= 9; end++) {
        beacon.showLogged(end);
        assertThat(follower.answer(view.look(5), 8).quiet()).isEqualTo(end == 8);
      }
      beacon.showTerm(2);
      assertThat(follower.answer(view.look(5), 8)).isNull();
    }
  }
}
