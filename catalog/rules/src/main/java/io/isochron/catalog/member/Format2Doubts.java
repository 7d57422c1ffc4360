package io.isochron.catalog.member;

import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the doubts about the clocks that a member of format 2 kept in a file into the log. */
public final class Format2Doubts {
  /** Answered by the leader. */
  static final Method<Request.InheritDoubts, Outcome> INHERIT =
      Method.of("catalog.inherit-doubts", Lane.CONTROL, Request.InheritDoubts.class, Outcome.class);

  private static final Logger LOG = LoggerFactory.getLogger(Format2Doubts.class);
  private static final String FILE = "clock-steps";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(100);

  private volatile boolean logged;

  /** Keeps offering the file, if there is one, to the voters at these addresses. */
  public static Format2Doubts handOver(
      Disk disk, Network network, Scheduler scheduler, Supplier<Collection<String>> voters) {
    Format2Doubts doubts = new Format2Doubts();
    try {
      new SmallFile<>(disk, FILE, new FileKind("STEP"), Codec.of(Request.InheritDoubts.class))
          .read()
          .ifPresentOrElse(
              stored ->
                  scheduler.start(
                      () -> {
                        while (voters.get().stream().noneMatch(it -> takes(network, it, stored))) {
                          scheduler.sleep(BETWEEN_ATTEMPTS);
                        }
                        doubts.logged = true;
                        scheduler.run(Scheduler.Pool.SYNC, () -> disk.delete(FILE));
                      }),
              () -> doubts.logged = true);
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("Only the other members' doubts about the clocks are kept: {}", e.getMessage());
      doubts.logged = true;
    }
    return doubts;
  }

  private static boolean takes(Network network, String address, Request.InheritDoubts stored) {
    try {
      Futures.join(network.call(address, INHERIT, stored, TIMEOUT)).accepted();
      return true;
    } catch (IsochronException e) {
      LOG.debug("{} has not logged the doubts about the clocks: {}", address, e.getMessage());
      return false;
    }
  }

  public boolean areLogged() {
    return logged;
  }
}
