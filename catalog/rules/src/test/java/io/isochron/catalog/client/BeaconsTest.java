package io.isochron.catalog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.ProbeReply;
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
      beacon.showApplied(5, 5);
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
                beacon.showApplied(9, 9);
              }
              return 1;
            }
          };
      var lead = new ProbeReply.Lead(5, new ProbeReply.Electorate(1, Set.of("a"), Set.of()));

      assertThat(new Beacons.Quorum(1, lead, view, deposedOnceRead).readIndex())
          .isIn(5L, Freshness.UNKNOWN);
    }
  }
}
