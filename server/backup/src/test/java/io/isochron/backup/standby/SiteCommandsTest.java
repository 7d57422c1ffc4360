package io.isochron.backup.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.backup.Backup;
import io.isochron.backup.BackupLocation;
import io.isochron.backup.BareSite;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.client.Operator;
import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SiteCommandsTest {
  @TempDir Path folder;

  @Test
  void aStandbyOfAHigherVersionSendsItsPrimaryNothingInItsOwnFormat() {
    try (BareSite primary = new BareSite(folder.resolve("primary"));
        BareSite own = new BareSite(folder.resolve("own"));
        Operator operator = new Operator(primary.file)) {
      primary.write();
      assertThat(Format.written()).isGreaterThan(Format.OLDEST_WRITTEN);
      View view =
          new View(
              0, "v", "SELECT", List.of(), 1, Map.of(), Map.of(), Map.of(), List.of(), "UTC",
              Map.of());
      primary.submit(new Command.As(User.ADMIN, new Command.CreateView(view, false)));
      CatalogState taken =
          new Standby(operator, own.file)
              .takeSnapshot(BackupLocation.of(folder.resolve("snapshot").toString(), Map.of()));
      assertThat(primary.formats).containsExactly(Format.OLDEST_WRITTEN);
      assertThat(taken.lastIds().view()).as("replies have what a later format adds").isEqualTo(1);
    }
  }

  @Test
  void norDoesASiteThatMayYetKeepItsDataHearOfItsPrimarysFormat() {
    try (BareSite own = new BareSite(folder);
        Operator observer = Standby.observerOf(own.file)) {
      assertThat(Backup.latestState(observer).clusterId()).isEqualTo(own.state().clusterId());
      assertThat(own.formats).containsExactly(Format.OLDEST_WRITTEN);
    }
  }

  @Test
  void aStandbyWithANewSecretDropsItsFormerConsumerButACopyDoesNot() throws IOException {
    try (BareSite primary = new BareSite(folder.resolve("primary"));
        Operator operator = new Operator(primary.file)) {
      ConfigFile own = ConfigFile.in(folder.resolve("own"));
      ConfigFile copy = ConfigFile.in(folder.resolve("copy"));
      String first = followWithANewSecret(primary, operator, own);
      Files.createDirectory(copy.folder());
      Files.copy(
          own.folder().resolve("standby-consumer"), copy.folder().resolve("standby-consumer"));
      String ofCopy = followWithANewSecret(primary, operator, copy);
      assertThat(primary.state().consumers()).containsOnlyKeys(first, ofCopy);

      String second = followWithANewSecret(primary, operator, own);
      new NotedConsumer(own).replace(operator);

      assertThat(primary.state().consumers()).containsOnlyKeys(second, ofCopy);
    }
  }

  private static String followWithANewSecret(BareSite primary, Operator operator, ConfigFile own) {
    TextFiles.createFolder(own.folder());
    TextFiles.deleteTree(own.secrets().folder());
    own.secrets().generate();
    String name = PrimaryLink.between(primary.file, own).consumer();
    ConsumerChange create =
        ConsumerChange.Create.ofCluster(primary.write(), NamedConsumer.USUAL_MAX_LAG);
    primary.submit(new Command.ChangeConsumer(name, User.ADMIN, create));
    new NotedConsumer(own).replace(operator);
    return name;
  }

  /** A command that is cut off waits for its primary for some seconds, so the steps run at once. */
  @Test
  void aPromotionThatIsCutOffAtAnyStepLosesNothingAndNeverLeavesTwoPrimaries() {
    int steps = switchOver(Integer.MAX_VALUE);
    List<CompletableFuture<Integer>> runs =
        IntStream.range(0, steps)
            .mapToObj(
                step ->
                    CompletableFuture.supplyAsync(
                        () -> switchOver(step), Thread::startVirtualThread))
            .toList();
    assertThat(runs.stream().map(CompletableFuture::join)).startsWith(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
  }

  /**
   * Promotes a standby and has its primary follow it, each at the second try. Returns the most
   * requests that a first try got through.
   */
  private int switchOver(int step) {
    try (BareSite old = new BareSite(folder.resolve("old-" + step));
        BareSite next = new BareSite(folder.resolve("next-" + step));
        Operator onOld = new Operator(old.file);
        Operator onNext = new Operator(next.file);
        Operator source = new Operator(next.file)) {
      next.submit(new SiteCommand.Fence(old.state().clusterId()));
      next.submit(
          new SiteCommand.Demote(
              new Site.Promotion(StreamPosition.of(next.state()), StreamPosition.of(old.state())),
              PrimaryLink.between(old.file, next.file).encrypt(next.file.secrets())));
      AtomicInteger left = new AtomicInteger();
      AtomicLong acknowledged = new AtomicLong();
      AtomicBoolean hadTwo = new AtomicBoolean();
      // Before each request of the command a client writes, and the standby follows.
      Consumer<Object> world =
          request -> {
            if (request instanceof StreamMethods.Next it && it.mostDeltas() > 1) {
              return;
            }
            if (left.getAndDecrement() <= 0) {
              throw SqlState.CANCELLED.error("killed");
            }
            follow(next, old, onOld);
            if (old.state().site().takesWrites()) {
              acknowledged.set(old.write());
              hadTwo.compareAndSet(false, next.state().site().takesWrites());
            }
          };
      old.beforeAnswer = world;
      next.beforeAnswer = world;

      int promoting = cutAndRepeat(left, step, () -> promote(onNext));
      assertThat(hadTwo).isFalse();
      assertThat(old.state().site().role()).isEqualTo("fenced");
      assertThat(next.write()).isEqualTo(acknowledged.get() + 1);

      int attaching =
          cutAndRepeat(
              left,
              step,
              () ->
                  assertThat(new Standby(source, old.file).attach(onOld))
                      .isEqualTo(Standby.Outcome.FOLLOWS));
      follow(old, next, onNext);
      assertThat(old.state().lastDelta()).isEqualTo(acknowledged.get() + 1);
      assertThat(next.state().consumers()).hasSize(1);
      return Math.max(promoting, attaching);
    }
  }

  /** Agrees only to a plan in which the primary answers. */
  private static void promote(Operator standby) {
    Stream.generate(() -> Promotion.plan(standby))
        .filter(plan -> plan.flatMap(Promotion::silence).isEmpty())
        .findFirst()
        .orElseThrow()
        .ifPresent(Promotion::carryOut);
  }

  private static int cutAndRepeat(AtomicInteger left, int step, Runnable command) {
    left.set(step);
    try {
      command.run();
    } catch (IsochronException e) {
      assertThat(e).hasMessageContaining("killed");
    }
    int answered = step - Math.max(0, left.getAndSet(Integer.MAX_VALUE));
    command.run();
    return answered;
  }

  private static void follow(BareSite standby, BareSite primary, Operator onPrimary) {
    Site.Upstream upstream = standby.state().site().upstream();
    if (upstream == null) {
      return;
    }
    primary.submit(new Command.Tick());
    var page =
        onPrimary.ask(StreamMethods.NEXT, new StreamMethods.Next(upstream.position(), 1000, false));
    for (StreamMethods.Planned batch : page.batches()) {
      var commits =
          batch.begin().commits().stream()
              .map(it -> new SiteCommand.Carried(it, List.of()))
              .toList();
      standby.submit(new SiteCommand.Replay(batch.begin().from(), commits, List.of(), Map.of()));
    }
    standby.submit(new SiteCommand.ReplayCheckpoint(page.checkpoint()));
  }
}
