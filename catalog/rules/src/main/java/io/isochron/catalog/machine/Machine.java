package io.isochron.catalog.machine;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import java.util.Map;
import org.pcollections.PSortedMap;

/**
 * The {@link Rules}, with the memory that makes each request run at most once however often the log
 * holds it. One thread at a time.
 */
public final class Machine {
  /** The answers kept for one run. Past that, the oldest is settled whether or not it was heard. */
  static final int MOST_ANSWERS = 4096;

  /** All that a machine remembers, for snapshots. */
  public record Image(CatalogState state, Map<String, Run> runs) {}

  /**
   * What the latest run of a node has been told.
   *
   * @param settled no sequence below this one will ever run
   */
  public record Run(long nonce, Outcome started, long settled, Map<Long, Outcome> answers) {}

  private final Labels labels;
  private CatalogState state;
  private PSortedMap<String, Run> runs;

  public Machine(Labels labels) {
    this(new Image(CatalogState.UNFORMED, Map.of()), labels);
  }

  public Machine(Image image, Labels labels) {
    this.labels = labels;
    state = image.state();
    runs = Draft.persistent(image.runs());
  }

  public Image image() {
    return new Image(state, runs);
  }

  /**
   * Runs the next entry.
   *
   * @throws IsochronException only if the labels cannot be read, and then nothing has changed
   */
  public Step apply(long index, Entry entry) {
    Step step =
        switch (entry.request()) {
          case Request.Start start -> start(index, entry, start);
          case Request.Submit submit -> submit(index, entry, submit);
          default -> Rules.apply(state, index, entry, labels);
        };
    boolean nodeLeft = step.state().nodes().size() < state.nodes().size();
    state = step.state();
    if (nodeLeft) {
      runs =
          runs.minusAll(
              runs.keySet().stream().filter(name -> !state.nodes().containsKey(name)).toList());
    }
    return step;
  }

  private Step start(long index, Entry entry, Request.Start start) {
    Run run = runs.get(start.node());
    if (run != null && run.nonce() == start.nonce()) {
      return unchanged(run.started());
    }
    Step step = Rules.apply(state, index, entry, labels);
    if (step.outcome().refusal() == null) {
      runs = runs.plus(start.node(), new Run(start.nonce(), step.outcome(), 0, Map.of()));
    }
    return step;
  }

  private Step submit(long index, Entry entry, Request.Submit submit) {
    String node = submit.boot().node();
    Run run = runs.get(node);
    // Both refusals say "unknown", because an earlier copy of the request may have run.
    if (run == null || !state.isCurrent(submit.boot())) {
      return unknown("this run of %s has been replaced or removed".formatted(node));
    }
    if (submit.sequence() < run.settled()) {
      return unknown("the catalog no longer remembers this command");
    }
    Outcome earlier = run.answers().get(submit.sequence());
    if (earlier != null) {
      return unchanged(earlier);
    }

    Step step = Rules.apply(state, index, entry, labels);
    if (!step.deltas().isEmpty() && entry.zone() instanceof SecondZone.Missed) {
      step =
          unchanged(
              Outcome.refused(
                  state,
                  SqlState.UNAVAILABLE.error(
                      "a commit needs disks in two zones, but no catalog member in a second zone has stored it, and nothing was saved; see sys.nodes")));
    } else if (!step.deltas().isEmpty()) {
      step = new Step(step.state(), step.outcome().asCommit(), step.deltas(), step.events());
    }
    PSortedMap<Long, Outcome> answers =
        Draft.persistent(run.answers()).plus(submit.sequence(), step.outcome());
    long settled = Math.max(run.settled(), submit.settled());
    while (!answers.isEmpty() && (answers.firstKey() < settled || answers.size() > MOST_ANSWERS)) {
      settled = Math.max(settled, answers.firstKey() + 1);
      answers = answers.minusFirstEntry();
    }
    runs = runs.plus(node, new Run(run.nonce(), run.started(), settled, answers));
    return step;
  }

  private Step unknown(String why) {
    return unchanged(
        Outcome.refused(
            state, SqlState.OUTCOME_UNKNOWN.error(why + "; look in sys.deltas for its outcome")));
  }

  private Step unchanged(Outcome outcome) {
    return Step.unchanged(state, outcome);
  }
}
