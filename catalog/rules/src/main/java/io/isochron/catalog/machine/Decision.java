package io.isochron.catalog.machine;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.bytes.Bytes;
import java.time.Instant;

/**
 * One run of the rules, whose result has yet to be logged. It changes nothing by itself.
 *
 * @param asked the request, as the rules saw it
 * @param after what a machine holds once the result has taken effect
 */
public record Decision(
    Entry asked, Machine.Image before, Result result, Result.Effect effect, Machine.Image after) {
  /**
   * Decides the entry that is to have this term and index.
   *
   * @param term 0 in a log without terms
   * @param serial as in {@link Result.Place}
   */
  @SuppressWarnings("ReferenceEquality") // Machines share the parts that did not change.
  public static Decision of(
      Machine.Image before, Labels labels, long term, long index, long serial, Entry entry) {
    CatalogState state = before.state();
    // A log that lacks a verdict has the commits that it refused, so the two part as at an
    // election. A new stretch shows that to engine nodes and to a recovery.
    boolean begins = term > state.lineage().term() || before.parted() && entry.term() == 0;
    Entry asked = begins ? entry.beginning(Math.max(term, state.lineage().term())) : entry;
    Machine machine = new Machine(before, labels);
    Step step = machine.apply(index, asked);
    Machine.Image ran = machine.image();

    boolean changes = step.state().index() == index;
    Result.Sender sender =
        asked.request() instanceof Request.Submit it
                && (changes || ran.runOf(it.boot().node()) != before.runOf(it.boot().node()))
            ? new Result.Sender(it.boot(), it.sequence(), it.settled())
            : null;
    Request about =
        switch (asked.request()) {
          case Request.Start _, Request.Seat _, Request.MarkSpare _, Request.Unseat _ ->
              changes ? asked.request() : null;
          default -> null;
        };
    byte[] definitions = step.events().isEmpty() ? Bytes.EMPTY : Redefinition.between(state, step);
    Result.Effect effect =
        new Result.Effect(
            step.state(),
            new Result.Records(step.outcome(), step.deltas(), step.events(), definitions));
    Result result =
        Result.of(
            new Result.Place(term, index, serial, before.lastResult(), state.index()),
            sender,
            about,
            !changes || Bookkeeping.includes(asked.request()),
            state,
            effect);
    return new Decision(
        asked,
        before,
        result,
        effect,
        new Machine.Image(ran.state(), ran.runs(), serial, before.parted() && !changes));
  }

  /** Whether its answer is a refusal, and that is all. */
  public boolean onlyRefuses() {
    return effect.records().outcome().refusal() != null
        && after.state().index() == before.state().index();
  }

  /** What to log. Only a delta has to reach a second zone. */
  public Entry entry() {
    Entry entry = new Entry(Instant.EPOCH, result);
    return asked.zone() instanceof SecondZone.Awaited awaited
            && !effect.records().deltas().isEmpty()
        ? entry.with(awaited)
        : entry;
  }
}
