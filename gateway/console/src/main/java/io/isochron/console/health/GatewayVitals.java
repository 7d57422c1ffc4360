package io.isochron.console.health;

import io.isochron.core.error.SqlState;
import io.isochron.gateway.traffic.Traffic;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A gateway's. */
public record GatewayVitals(Traffic traffic) implements Vitals {
  /** Shown from the start, since Prometheus cannot see the rise that brings a series into being. */
  private static final Set<SqlState> OUR_FAULT =
      Set.of(SqlState.UNAVAILABLE, SqlState.OUTCOME_UNKNOWN, SqlState.DISK_FULL);

  @Override
  public void check(Checkup checkup) {
    checkup.put(Metric.SESSIONS, traffic.sessions().doubleValue());
    checkup.put(Metric.POINT_READ_SECONDS, traffic.pointReads().counts());
    checkup.put(Metric.ROWS_RECEIVED, traffic.rowsReceived().doubleValue());
    Stream.of(SqlState.values())
        .filter(state -> traffic.errors(state) > 0 || OUR_FAULT.contains(state))
        .collect(Collectors.groupingBy(SqlState::code, Collectors.summingDouble(traffic::errors)))
        .forEach((code, count) -> checkup.put(Metric.ERRORS, code, count));
  }
}
