package io.isochron.host.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.Audit;
import io.isochron.catalog.state.Backlog;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ClientSessions;
import io.isochron.catalog.state.ClockDoubts;
import io.isochron.catalog.state.LastIds;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.Lineage.Stretch;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Site;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowedLogTest {
  private static final Stretch FIRST = term(1, 0);
  private static final long INDEX = 1000;
  private static final Boot BOOT = new Boot("row", 1);

  private final SimDisk disk = new SimDisk(0);
  private Scheduler clock;
  private CatalogState state;
  private long more;

  private static Stretch term(long term, long afterDelta) {
    return new Stretch(term, afterDelta + 1, Instant.EPOCH, afterDelta, afterDelta, false);
  }

  private static Stretch recovery(long id, long kept) {
    return new Stretch(100, id, Instant.EPOCH, kept, kept, true);
  }

  /** The catalog has no delta after the start of its last stretch, but for {@link #more}. */
  private void catalogHas(long boot, Stretch... stretches) {
    long lastDelta = stretches[stretches.length - 1].afterDelta() + more;
    Node node = Node.of("row", "row", "here", "here").withRun(boot, true);
    state =
        new CatalogState(
            INDEX,
            SimDisk.CLUSTER,
            2,
            lastDelta,
            Instant.EPOCH,
            Map.of("row", node),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(),
            Map.of(),
            Map.of(),
            Access.INITIAL,
            0,
            null,
            Backlog.NONE,
            Audit.NONE,
            new Lineage(List.of(stretches)),
            Map.of(),
            Site.PRIMARY,
            ClientSessions.NONE,
            ClockDoubts.NONE,
            Sequences.NONE,
            Map.of(),
            0,
            Map.of(),
            LastIds.NONE,
            List.of());
  }

  private FollowedLog start(Stretch... stretches) {
    disk.powerLoss();
    catalogHas(BOOT.index(), stretches);
    Object catalog =
        Proxy.newProxyInstance(
            Catalog.class.getClassLoader(),
            new Class<?>[] {Catalog.class},
            (_, method, _) -> method.getName().equals("boot") ? BOOT : state);
    return new FollowedLog((Catalog) catalog, clock, disk.mount());
  }

  /** A run that applies deltas of this lineage. Returns how far it had to rewind first. */
  private OptionalLong follow(Stretch... stretches) {
    FollowedLog run = start(stretches);
    run.extend();
    return run.kept();
  }

  private void simulate(Runnable test) {
    new SimWorld(1)
        .run(
            Duration.ofMinutes(1),
            scheduler -> {
              clock = scheduler;
              test.run();
            });
  }

  @Test
  void aDeltaOfALaterTermThanTheKeptLogsIsGivenUpOnce() {
    simulate(
        () -> {
          FollowedLog run = start(FIRST);
          run.extend();
          catalogHas(BOOT.index(), FIRST, term(2, 9));
          run.extend();

          assertThat(start(FIRST, recovery(71, 10)).kept()).hasValue(9);
          assertThat(follow(FIRST, recovery(71, 10))).as("after a crash midway").hasValue(9);
          assertThat(follow(FIRST, recovery(71, 10), term(101, 10))).isEmpty();
        });
  }

  @Test
  void aRecoveryThatKnowsNothingOfAnotherKeepsWhatBothKept() {
    simulate(
        () -> {
          follow(FIRST, recovery(71, 50));
          assertThat(follow(FIRST, recovery(72, 50))).hasValue(50);
          assertThat(follow(FIRST, recovery(73, 70))).hasValue(50);
          assertThat(follow(FIRST, recovery(74, 30))).hasValue(30);
        });
  }

  @Test
  void aNodeThatMissedSeveralRecoveriesGoesBackToTheFirst() {
    simulate(
        () -> {
          follow(FIRST, recovery(71, 5));
          assertThat(follow(FIRST, recovery(71, 5), recovery(72, 20), recovery(73, 40)))
              .hasValue(20);
        });
  }

  @Test
  void deltasAreNotGivenUpForACatalogThatOnlyStartedFromOldDisks() {
    simulate(
        () -> {
          follow(FIRST, term(2, 9));
          assertThatThrownBy(() -> start(FIRST, term(3, 4))).hasMessageContaining("old disks");
          follow(FIRST, recovery(71, 5));
          follow(FIRST, recovery(72, 5));
          assertThatThrownBy(() -> start(FIRST, recovery(71, 5))).hasMessageContaining("old disks");
        });
  }

  @Test
  void oldDisksAreRefusedThoughTheyEndInTheTermThatTheNodeLastFollowed() {
    simulate(
        () -> {
          more = 7;
          FollowedLog run = start(FIRST);
          run.confirm(7);
          more = 0;
          assertThatThrownBy(() -> start(FIRST, term(2, 6))).hasMessageContaining("after delta 6");
          assertThat(start(FIRST, term(2, 7)).kept()).isEmpty();
        });
  }

  @Test
  void oldDisksAreRefusedThoughTheyOnlyLackAnEntryByWhichTheNodeDeletedData() {
    simulate(
        () -> {
          start(FIRST).noteDeletion(5);
          assertThatThrownBy(() -> start(FIRST, term(2, 4))).hasMessageContaining("old disks");
          assertThat(start(FIRST, term(2, 5)).kept()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"followed", "lineage"})
  void oneDamagedFileCostsNoCopyAfterARecoveryAndIsWrittenAgain(String file) {
    simulate(
        () -> {
          follow(FIRST, recovery(71, 5));
          for (String damaged : List.of(file, "followed", "lineage")) {
            disk.mount().create(damaged).close();
            disk.mount().sync();
            assertThat(follow(FIRST, recovery(71, 5), term(101, 9))).isEmpty();
          }
        });
  }

  @Test
  void aRunDoesNotPassForHavingFollowedTheRecoveryThatEndsIt() {
    simulate(
        () -> {
          FollowedLog run = start(FIRST);
          run.extend();
          catalogHas(BOOT.index() + 1, FIRST, recovery(71, 5));
          assertThatThrownBy(run::extend).hasMessageContaining("has ended");
          assertThat(follow(FIRST, recovery(71, 5))).hasValue(5);
        });
  }

  @Test
  void theRecoveriesThatFormat1CountedAreNotFollowedAgain() {
    simulate(
        () -> {
          new SmallFile<>(disk.mount(), "recoveries", new FileKind("RECO"), Codec.of(Integer.class))
              .write(1);
          List<Stretch> old = Lineage.ofFormat1(List.of(5L, 8L)).stretches();
          assertThat(start(old.getFirst(), term(9, 20)).kept()).isEmpty();
          assertThat(start(old.getFirst(), old.getLast(), term(9, 20)).kept()).hasValue(8);
          assertThat(start(old.getFirst(), recovery(71, 15)).kept()).hasValue(15);
          assertThatThrownBy(() -> start(recovery(71, 15))).hasMessageContaining("earlier release");
        });
  }
}
