package io.isochron.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.client.Operator;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.config.TextFiles;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class ChainTest {
  @TempDir Path folder;
  private BareSite site;
  private final List<String> told = new CopyOnWriteArrayList<>();

  @BeforeEach
  void start() {
    site = new BareSite(folder.resolve("site"));
  }

  @AfterEach
  void stop() {
    site.close();
  }

  private BackupLocation place(String name) {
    return BackupLocation.of(folder.resolve(name).toString(), Map.of());
  }

  private long backUp(BareSite source, BackupLocation place) {
    try (Operator operator = new Operator(source.file)) {
      return new IncrementalBackup(operator, place, false, told::add).run().delta();
    }
  }

  /** Runs a backup that dies within its nth change to the place. Returns whether it got so far. */
  private boolean dieAt(String name, int nth) {
    Path path = folder.resolve(name);
    TextFiles.createFolder(path);
    ColdStore store = FolderStore.at(path, CatalogState.UNFORMED.clusterId());
    AtomicInteger changes = new AtomicInteger();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().matches("put|delete") && changes.incrementAndGet() >= nth) {
            if (method.getName().equals("put")) {
              Files.writeString(path.resolve(arguments[0] + ".part"), "half");
            }
            throw new UnsupportedOperationException("killed");
          }
          return method.invoke(store, arguments);
        };
    ColdStore fatal =
        (ColdStore)
            Proxy.newProxyInstance(
                ColdStore.class.getClassLoader(), new Class<?>[] {ColdStore.class}, handler);
    Throwable end = catchThrowable(() -> backUp(site, new BackupLocation(name, fatal)));
    assertThat(end != null).as("%s", end).isEqualTo(changes.get() >= nth);
    return end != null;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aRunThatIsKilledAtAnyStepSpoilsNothingAndLaterOnesClearUpAfterIt(int earlierRuns) {
    int step = 0;
    for (boolean died = true; died; ) {
      BackupLocation place = place("place-" + ++step);
      long saved = 0;
      for (int run = 0; run < earlierRuns; run++) {
        site.write();
        saved = backUp(site, place);
      }
      long next = site.write();
      died = dieAt("place-" + step, step);
      if (earlierRuns > 0 || place.isSealed()) {
        assertThat(RestorePoint.latestIn(place).delta()).isIn(saved, next);
      } else {
        assertThatThrownBy(() -> RestorePoint.latestIn(place))
            .hasMessageContaining("no finished backup");
      }
      for (int run = 0; run < 3; run++) {
        long last = site.write();
        assertThat(backUp(site, place)).isEqualTo(last);
        assertThat(RestorePoint.latestIn(place).delta()).isEqualTo(last);
      }
      assertThat(place.names(""))
          .as("after step %d", step)
          .noneMatch(it -> it.matches(".*\\.part|(start|proposal|receipts).*"));
      assertThat(site.state().consumers()).hasSize(step);
    }
    assertThat(step).isGreaterThan(2);
    assertThat(told).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anIncrementThatIsLostIsMissedEvenIfItWasTheLast(int nth) {
    BackupLocation place = place("place");
    for (int run = 0; run < 3; run++) {
      site.write();
      backUp(site, place);
    }
    place.delete(Chain.incrementsIn(place).get(nth).blob().name());
    assertThatThrownBy(() -> RestorePoint.latestIn(place))
        .hasMessageContainingAll("an increment is missing", "whole up to --delta " + (nth + 1));
    assertThat(RestorePoint.in(place, nth + 1).increments()).isEqualTo(nth);
    backUp(site, place);
    assertThat(told).anyMatch(it -> it.contains("an increment is missing"));
    assertThat(RestorePoint.latestIn(place).delta()).isEqualTo(3);
  }

  @Test
  void aChainThatStallsAtItsStartForAllOfAnothersBackupHasItsOwnConsumer() {
    site.write();
    site.beforeAnswer =
        request -> {
          if (request instanceof Command.CreateTag) {
            site.beforeAnswer = _ -> {};
            backUp(site, place("quick"));
          }
        };
    backUp(site, place("slow"));
    long later = site.write();
    backUp(site, place("quick"));
    assertThat(site.state().consumers().values())
        .extracting(NamedConsumer::delta)
        .containsExactlyInAnyOrder(later - 1, later);
  }

  @Test
  void aDamagedPlaceIsStillRefusedToAnotherCluster() {
    BackupLocation place = place("place");
    backUp(site, place);
    site.write();
    backUp(site, place);
    place.delete("contents");
    try (BareSite other = new BareSite(folder.resolve("other"))) {
      assertThatThrownBy(() -> backUp(other, place)).hasMessageContaining("a place of its own");
    }
  }
}
