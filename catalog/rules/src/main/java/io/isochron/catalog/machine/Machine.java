package io.isochron.catalog.machine;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Map;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Rules}, with the memory that makes each request run at most once however often the log
 * holds it. One thread at a time.
 */
public final class Machine {
  private static final Logger LOG = LoggerFactory.getLogger(Machine.class);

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
          default -> runRules(index, entry);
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

  /**
   * Every member meets a bug in a rule, and again at each start, so it must stop none. A full stack
   * or heap is one member's own trouble: the others may have accepted the entry.
   */
  private Step runRules(long index, Entry entry) {
    try {
      return Rules.apply(state, index, entry, this::labelled);
    } catch (IsochronException ownTrouble) {
      throw ownTrouble;
    } catch (RuntimeException bug) {
      LOG.error("Entry {} met a bug in the catalog's rules, and is refused", index, bug);
      return unchanged(
          Outcome.refused(
              state,
              SqlState.INTERNAL.error(
                  "the catalog met an internal error, and changed nothing; its members' logs have the details")));
    }
  }

  /** Whatever goes wrong here is this member's alone. */
  private Optional<DeltaRecord> labelled(String label) {
    try {
      return labels.labelled(label);
    } catch (RuntimeException e) {
      throw e instanceof IsochronException known
          ? known
          : SqlState.DAMAGED.error("the labels cannot be read: " + e, e);
    }
  }

  private Step start(long index, Entry entry, Request.Start start) {
    Run run = runs.get(start.node());
    if (run != null && run.nonce() == start.nonce()) {
      return unchanged(run.started());
    }
    Step step = runRules(index, entry);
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

    Step step = runRules(index, entry);
    if (!step.deltas().isEmpty()) {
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
