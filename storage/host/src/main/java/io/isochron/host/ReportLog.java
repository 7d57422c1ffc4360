package io.isochron.host;

import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Numbers this run's reports, so that an asker is told only of the copies that have changed since
 * the last that it heard. It keeps nothing for each asker. Thread-safe.
 */
final class ReportLog {
  private record Noted(HealthCalls.CopyReport copy, long changedIn) {}

  private final Supplier<HealthCalls.Report> reports;
  private final Map<CopyId, Noted> noted = new HashMap<>();
  private long number;

  /** The last report that a copy had vanished from, or the first. */
  private long wholeSince = 1;

  ReportLog(Supplier<HealthCalls.Report> reports) {
    this.reports = reports;
  }

  synchronized HealthCalls.News after(long heard) {
    HealthCalls.Report report = reports.get();
    number++;
    Map<CopyId, HealthCalls.CopyReport> changed = new LinkedHashMap<>();
    report
        .copies()
        .forEach(
            (id, copy) -> {
              Noted last = noted.get(id);
              if (last == null || !last.copy.equals(copy)) {
                last = new Noted(copy, number);
                noted.put(id, last);
              }
              if (last.changedIn > heard) {
                changed.put(id, copy);
              }
            });
    if (noted.size() > report.copies().size()) {
      noted.keySet().retainAll(report.copies().keySet());
      wholeSince = number;
    }
    boolean isWhole = heard < wholeSince;
    return new HealthCalls.News(number, isWhole, isWhole ? report : report.withCopies(changed));
  }
}
