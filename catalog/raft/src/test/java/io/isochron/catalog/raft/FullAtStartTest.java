package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.isochron.catalog.Catalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * A disk has room for the folder that the gate writes, and none for what Ratis adds as it starts.
 */
@Timeout(180)
class FullAtStartTest {
  private static final String FULL = "catalog-1";

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"in_use.lock", "current/raft-meta.tmp", "current/raft-meta.conf.tmp"})
  void theMemberWaitsForRoomAndTakesPartAgain(String file) {
    LoggerContext logs = (LoggerContext) LoggerFactory.getILoggerFactory();
    try (Members members = new Members(root, THREE, 200).form()) {
      Catalog catalog = members.join("gateway-1");
      long deltas = members.commit(catalog, 5);
      members.stopAll(THREE);
      Filler filler = new Filler(members, file);
      logs.addTurboFilter(filler);
      try {
        THREE.forEach(members::start);
        THREE.forEach(members::awaitRunning);
      } finally {
        logs.getTurboFilterList().remove(filler);
      }

      assertThat(filler.hasFilled).isTrue();
      members.stop("catalog-2");
      members.assertHolds(catalog, deltas);
    }
  }

  /** Ratis logs the name of its folder just before it opens that. */
  private static final class Filler extends TurboFilter {
    final AtomicBoolean hasFilled = new AtomicBoolean();
    private final Members members;
    private final String file;

    Filler(Members members, String file) {
      this.members = members;
      this.file = file;
    }

    @Override
    public FilterReply decide(
        Marker marker,
        Logger logger,
        Level level,
        String format,
        Object[] arguments,
        Throwable thrown) {
      if (format != null
          && format.contains(members.folder(FULL).toString())
          && !hasFilled.getAndSet(true)) {
        try {
          Path group = members.files(FULL, "raft-meta").getFirst().getParent().getParent();
          Files.createSymbolicLink(group.resolve(file), Path.of("/dev/full"));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      return FilterReply.NEUTRAL;
    }
  }
}
