package io.isochron.gateway.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.history.Pace;
import io.isochron.core.batch.LongVector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.DataType;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.traffic.ReadWatch;
import io.isochron.pgvalues.ValueFormats;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The forms of ALTER TABLE that look after history. They take no delta and no lock. */
final class HistoryStatements {
  static final String HOT = "hot_history";
  static final String RETAIN = "retain_history";
  private static final String BETWEEN_TAGS = "keep_between_tags";

  /** The table options that are policies. */
  static final List<String> POLICIES = List.of(HOT, RETAIN, BETWEEN_TAGS);

  private HistoryStatements() {}

  /** Blocks until the versions that ended by a delta are in the cold store. */
  static void archive(SessionState session, Table table, long horizon) {
    CatalogState state = session.cluster().catalog().state();
    state.requireCommitted(horizon);
    AtomicBoolean abandoned = new AtomicBoolean();
    Consumer<String> warn =
        trouble -> {
          if (!abandoned.get()) {
            session.warn(SqlState.WARNING.error(trouble));
          }
        };
    Scheduler scheduler = session.cluster().scheduler();
    ReadWatch reads =
        new ReadWatch(session.cluster().traffic(), session.cluster().catalog(), scheduler);
    Pace pace =
        Pace.brisk(state, session.settings().maxWait(), abandoned::get, warn)
            .givingWay(state, scheduler.cores(), reads::clientsRead);
    Runnable move = () -> session.cluster().archiver().archiveOnRequest(table.id(), horizon, pace);
    try {
      session.cancellation().await(scheduler.spawn(Futures.asSupplier(move)));
    } finally {
      abandoned.set(true);
    }
  }

  /** The command that sets and resets those of some options that are policies. */
  static Command.Definition policies(
      Table table, Map<String, String> set, Collection<String> reset) {
    return new Command.SetPolicies(
        table.id(),
        age(set, HOT),
        age(set, RETAIN),
        !set.containsKey(HOT) && !reset.contains(HOT),
        !set.containsKey(RETAIN) && !reset.contains(RETAIN),
        set.containsKey(BETWEEN_TAGS) || reset.contains(BETWEEN_TAGS) ? passesTags(set) : null);
  }

  /** Whether some options set {@code keep_between_tags} to false. */
  static boolean passesTags(Map<String, String> options) {
    String text = options.getOrDefault(BETWEEN_TAGS, "true");
    byte[] bytes = text.getBytes(UTF_8);
    LongVector value = new LongVector(1);
    try {
      ValueFormats.text(DataType.BOOLEAN, ZoneOffset.UTC).parse(bytes, 0, bytes.length, value);
    } catch (IsochronException e) {
      throw SqlState.INVALID_PARAMETER.error(
          "invalid value for boolean option \"%s\": %s".formatted(BETWEEN_TAGS, text), e);
    }
    return value.get(0) == 0;
  }

  /** The age that some options give a policy, if they name it. */
  static @Nullable Age age(Map<String, String> options, String name) {
    String text = options.get(name);
    return text != null ? Age.parse(text) : null;
  }
}
