package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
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

  /**
   * All that a machine remembers, for snapshots.
   *
   * @param lastResult the serial of the last {@link Result} that took effect; negated if that one
   *     missed its second zone instead
   * @param parted whether a result has missed its second zone since the state last changed
   */
  public record Image(
      CatalogState state,
      Map<String, Run> runs,
      @Since(5) long lastResult,
      @Since(5) boolean parted) {
    public Image(CatalogState state, Map<String, Run> runs) {
      this(state, runs, 0, false);
    }

    @Nullable Run runOf(String node) {
      return runs.get(node);
    }
  }

  /**
   * What the latest run of a node has been told.
   *
   * @param settled no sequence below this one will ever run
   */
  public record Run(long nonce, Outcome started, long settled, Map<Long, Outcome> answers) {}

  private final Labels labels;
  private CatalogState state;
  private PSortedMap<String, Run> runs;
  private long lastResult;
  private boolean parted;

  public Machine(Labels labels) {
    this(new Image(CatalogState.UNFORMED, Map.of()), labels);
  }

  public Machine(Image image, Labels labels) {
    this.labels = labels;
    state = image.state();
    runs = Draft.persistent(image.runs());
    lastResult = image.lastResult();
    parted = image.parted();
  }

  public Image image() {
    return new Image(state, runs, lastResult, parted);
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
    advance(step.state());
    return step;
  }

  /** Whether a result at this place in the log was decided for it, and on this machine's memory. */
  public boolean isNext(Result result, long term, long index) {
    Result.Place place = result.place();
    return place.term() == term && place.index() == index && place.after() == lastResult;
  }

  /** Takes over what the leader's machine did, and runs no rule. */
  public void accept(Result result, Step step) {
    if (result.about() instanceof Request.Start start) {
      begin(start, step.outcome());
    } else if (result.sender() != null) {
      remember(result.sender(), step.outcome());
    }
    parted &= step.state().index() == state.index();
    lastResult = result.place().serial();
    advance(step.state());
  }

  /**
   * Refuses a result that may be in one zone only, or that was decided on one which may. A recovery
   * from a log without the verdict would keep it, so the refusal rests on that entry.
   */
  public Outcome miss(Result result, long verdict) {
    lastResult = -result.place().serial();
    parted = true;
    Result.Sender sender = result.sender();
    Run run = sender == null ? null : runs.get(sender.boot().node());
    if (sender == null
        || run == null
        || result.keepsReads()
        || !state.isCurrent(sender.boot())
        || sender.sequence() < run.settled()
        || run.answers().containsKey(sender.sequence())) {
      return Outcome.ofVoidEntry(state);
    }
    Outcome refusal = Outcome.missingItsZone(state, verdict);
    remember(sender, refusal);
    return refusal;
  }

  private void advance(CatalogState next) {
    boolean nodeLeft = next.nodes().size() < state.nodes().size();
    state = next;
    if (nodeLeft) {
      runs =
          runs.minusAll(
              runs.keySet().stream().filter(name -> !state.nodes().containsKey(name)).toList());
    }
  }

  /**
   * A bug in a rule must stop no member, since the next would meet it too. A full stack or heap is
   * one member's own trouble.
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
      begin(start, step.outcome());
    }
    return step;
  }

  private void begin(Request.Start start, Outcome outcome) {
    runs = runs.plus(start.node(), new Run(start.nonce(), outcome, 0, Map.of()));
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
    remember(new Result.Sender(submit.boot(), submit.sequence(), submit.settled()), step.outcome());
    return step;
  }

  private void remember(Result.Sender sender, Outcome outcome) {
    String node = sender.boot().node();
    Run run = requireNonNull(runs.get(node));
    PSortedMap<Long, Outcome> answers =
        Draft.persistent(run.answers()).plus(sender.sequence(), outcome);
    long settled = Math.max(run.settled(), sender.settled());
    while (!answers.isEmpty() && (answers.firstKey() < settled || answers.size() > MOST_ANSWERS)) {
      settled = Math.max(settled, answers.firstKey() + 1);
      answers = answers.minusFirstEntry();
    }
    runs = runs.plus(node, new Run(run.nonce(), run.started(), settled, answers));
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
