package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.run.Done;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** A client that gives tables read leases, and holds those against what any member has applied. */
final class Leaseholder {
  static final String STALE = "the last change to a table under a lease";

  private final Sessions sessions;
  private final Referee referee;
  private final SplittableRandom random;

  /** How often a lease has stood in for a proof. */
  long served;

  Leaseholder(Sessions sessions, Referee referee, SplittableRandom random) {
    this.sessions = sessions;
    this.referee = referee;
    this.random = random;
  }

  Done setSomething(SimNode.Gateway gateway) {
    Table table = sessions.any(List.copyOf(sessions.latest(gateway).tables().values()));
    Duration length =
        random.nextInt(6) == 0 ? Duration.ZERO : Duration.ofMillis(random.nextInt(10, 700));
    gateway.writes().run(Command.SetPolicies.ofReadLease(table.id(), length), Sessions.MAX_WAIT);
    return Done.DONE;
  }

  /** Stays with one gateway for a while, through whatever happens to it. */
  Done readForAWhile(SimNode.Gateway gateway) {
    for (int turn = 0; turn < 50; turn++) {
      for (Table latest : referee.state().tables().values()) {
        CatalogState state = gateway.catalog().leased(latest.id());
        if (state != null) {
          served++;
          Table leased = state.tables().get(latest.id());
          assertThat(leased.lastDelta()).as(STALE).isGreaterThanOrEqualTo(latest.lastDelta());
          assertThat(leased.floor()).as(STALE).isGreaterThanOrEqualTo(latest.floor());
        }
      }
      gateway.process().sleep(Duration.ofNanos(random.nextInt(8_000_000)));
    }
    return Done.DONE;
  }
}
