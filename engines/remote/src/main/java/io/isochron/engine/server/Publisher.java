package io.isochron.engine.server;

import io.isochron.core.error.IsochronException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a server's {@link Views} like the node's tables. One thread at a time. */
final class Publisher {
  private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);

  /** The server may have lost a view, so it is asked again after so many calls. */
  private static final int CALLS_A_LOOK = 50;

  private final Server server;

  /** For each view that the server has refused, why. */
  private final Map<Integer, String> refusals = new HashMap<>();

  private List<TableView.Stamp> stamps = List.of();
  private List<List<List<Long>>> progress = List.of();
  private int callsToNextLook;

  Publisher(Server server) {
    this.server = server;
  }

  void publish(List<TableView> wanted) {
    List<TableView.Stamp> newStamps = wanted.stream().map(TableView::stamp).toList();
    List<List<List<Long>>> newProgress =
        wanted.stream().map(view -> List.of(view.deltas(), view.needed())).toList();
    boolean looks = --callsToNextLook < 0 || !newStamps.equals(stamps);
    if (!looks && newProgress.equals(progress)) {
      return;
    }
    server
        .views()
        .ifPresent(
            views -> {
              if (looks) {
                redefine(views, wanted, newStamps);
                callsToNextLook = CALLS_A_LOOK;
              }
              if (!wanted.isEmpty()) {
                views.advance(wanted);
              }
            });
    stamps = newStamps;
    progress = newProgress;
  }

  private void redefine(Views views, List<TableView> wanted, List<TableView.Stamp> newStamps) {
    List<TableView.Stamp> defined = views.defined();
    List<Integer> stuck = new ArrayList<>();
    for (TableView.Stamp old : defined) {
      if (newStamps.stream()
              .noneMatch(it -> it.id() == old.id() && it.signature() == old.signature())
          && !attempt(old.id(), () -> views.withdraw(old))) {
        stuck.add(old.id());
      }
    }
    for (int i = 0; i < wanted.size(); i++) {
      TableView view = wanted.get(i);
      if (!defined.contains(newStamps.get(i)) && !stuck.contains(view.id())) {
        attempt(view.id(), () -> views.define(view));
      }
    }
  }

  /** A view that is refused must not hold up the others. It is tried again at the next look. */
  private boolean attempt(int table, Runnable change) {
    try {
      change.run();
      refusals.remove(table);
      return true;
    } catch (IsochronException e) {
      String reason = String.valueOf(e.getMessage());
      if (!reason.equals(refusals.put(table, reason))) {
        LOG.warn("the server's view of table {} is missing or out of date: {}", table, reason);
      }
      return false;
    }
  }
}
