package io.isochron.catalog.machine;

import static io.isochron.catalog.machine.Script.MANIFEST;
import static io.isochron.catalog.machine.Script.open;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Backlog;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Shards;
import io.isochron.core.error.Failure;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WritesTest {
  private final Script script = new Script();
  private final int orders = script.create("orders");
  private final int invoices = script.create("invoices");

  @Test
  void aCompetingWriteIsRefusedByNameAndTakesNothing() {
    long holder = script.begin(null, orders);
    CatalogState before = script.state();
    Failure refusal = script.refusal("gateway-2", open(null, invoices, orders));
    assertThat(refusal.state()).isEqualTo(SqlState.TABLE_BUSY);
    assertThat(refusal.message()).contains("\"orders\" is held by write " + holder);
    assertThat(script.state()).isSameAs(before);
    assertThat(script.refusal(new Command.DropTable(orders, false, false, "ada", null)).state())
        .isEqualTo(SqlState.TABLE_BUSY);
  }

  @Test
  void aLabelCommitsAtMostOnceEvenWithNoRows() {
    long rolledBack = script.begin("tms", orders);
    assertThat(script.refusal(open("tms", invoices)).state()).isEqualTo(SqlState.TABLE_BUSY);
    script.submit(new Command.Abort(rolledBack));
    assertThat(script.submit(script.commit(script.begin("tms", orders), orders)).delta())
        .isEqualTo(3);

    Failure refusal = script.refusal(open("tms", invoices));
    assertThat(refusal.state()).isEqualTo(SqlState.UNIQUE_VIOLATION);
    assertThat(refusal.fields()).containsEntry(IsochronException.Field.CONSTRAINT, "label");
    assertThat(refusal.message()).contains("delta 3");
    assertThat(script.refusal(new Command.DropTable(orders, false, false, "ada", "tms")).state())
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void aTableThatChangedAfterTheSnapshotCannotBeTaken() {
    long delta = script.write(orders, 0);
    long write = script.begin(null);
    assertThat(
            script
                .refusal(
                    new Command.Extend(
                        write, new Command.Claim(List.of(orders), delta - 1, null, false)))
                .state())
        .isEqualTo(SqlState.ROLLED_BACK);
    script.submit(
        new Command.Extend(write, new Command.Claim(List.of(orders), delta, null, false)));
    assertThat(script.table(orders).lockedBy()).isEqualTo(write);
  }

  @Test
  void aBriefWriteStaysSoWhenItTakesASecondTable() {
    Command.Open first = open(null, orders);
    long write = script.submit(new Command.Open(first.user(), first.claim(), true)).index();
    script.submit(
        new Command.Extend(write, new Command.Claim(List.of(invoices), null, null, false)));
    assertThat(script.state().writes().get(write).brief()).isTrue();
    script.submit(new Command.Extend(write, Writes.NOTHING));
    assertThat(script.state().writes().get(write).brief()).isFalse();
  }

  @Test
  void numbersComeAtCommitAndEachChangeNamesTheOneBefore() {
    long slow = script.begin(null, invoices);
    long first = script.write(orders, 1, 2);
    assertThat(script.submit(script.commit(slow, invoices, 1)).delta()).isEqualTo(first + 1);
    Table untouched = script.table(invoices);
    Shard untouchedShard = script.table(orders).shards().get(2);
    long second = script.write(orders, 1);

    assertThat(script.table(orders).shards().get(1).pending())
        .extracting(change -> List.of(change.previous(), change.delta()))
        .containsExactly(List.of(0L, first), List.of(first, second));
    assertThat(script.table(invoices)).isSameAs(untouched);
    assertThat(script.table(orders).shards().get(2)).isSameAs(untouchedShard);
    assertThat(script.deltas.get((int) first - 1).rowCount()).isEqualTo(20);
  }

  @Test
  void aSealerThatRestartedDoesNotCountAndTheWriteCanBeSealedAgain() {
    long write = script.begin(null, orders);
    Command.Commit stale = script.commit(write, orders, 5);
    script.start("row-1");
    assertThat(script.refusal(stale).state()).isEqualTo(SqlState.UNAVAILABLE);
    assertThat(script.table(orders).lockedBy()).isEqualTo(write);
    assertThat(script.submit(script.commit(write, orders, 5)).delta()).isEqualTo(3);
  }

  @Test
  void twoSealersOnOneMachineAreOneDisk() {
    script.submit(new Command.AddNode(Node.of("row-2", "row", "row-2:1", "row-1")));
    script.start("row-2");
    Staged staged = new Staged(orders, 0, MANIFEST);
    Command.Seal seal =
        new Command.Seal(staged, List.of(script.boot("row-1"), script.boot("row-2")));
    assertThat(
            script
                .refusal(
                    new Command.Commit(
                        script.begin(null, orders), List.of(staged), List.of(seal), null))
                .state())
        .isEqualTo(SqlState.UNAVAILABLE);
  }

  @Test
  void streamsAddUpAndTheCommitMustSealExactlyTheirSum() {
    Staged part = new Staged(orders, 0, MANIFEST);
    Staged both = new Staged(orders, 0, MANIFEST.plus(MANIFEST));
    for (List<Staged> sealed :
        List.of(List.of(part), List.of(part, part), List.<Staged>of(), List.of(both))) {
      long write = script.begin(null);
      long stream =
          script
              .submit(
                  "gateway-2", new Command.OpenStream(write, "ada", List.of(orders), null, null))
              .index();
      script.submit("gateway-2", new Command.CloseStream(write, stream, List.of(part), Map.of()));
      Outcome outcome =
          script.log(
              script.request(
                  "gateway-1",
                  new Command.Commit(
                      write, List.of(part), sealed.stream().map(script::seal).toList(), null)));

      assertThat(outcome.refusal() == null).isEqualTo(sealed.equals(List.of(both)));
      assertThat(script.state().isSpent(write)).isEqualTo(outcome.refusal() != null);
      assertThat(script.table(orders).lockedBy()).isZero();
    }
  }

  @Test
  void aCommitWithARunningStreamOrOfATableNotHeldRollsBack() {
    long write = script.begin(null, orders);
    script.submit("gateway-2", new Command.OpenStream(write, "ada", List.of(), null, null));
    assertThat(script.refusal(script.commit(write, orders, 0)).state())
        .isEqualTo(SqlState.ROLLED_BACK);
    assertThat(script.refusal(script.commit(script.begin(null, orders), invoices, 0)).state())
        .isEqualTo(SqlState.ROLLED_BACK);
    assertThat(script.refusal(script.commit(script.begin(null, orders), orders, 64)).state())
        .isEqualTo(SqlState.ROLLED_BACK);
    assertThat(script.state().writes()).isEmpty();
    assertThat(script.state().lastDelta()).isEqualTo(2);
  }

  @Test
  void onlyItsGatewayCommitsAWriteAndOnlyItsUserJoinsIt() {
    long write = script.begin(null, orders);
    assertThat(script.refusal("gateway-2", script.commit(write, orders, 0)).state())
        .isEqualTo(SqlState.NOT_PERMITTED);
    assertThat(script.refusal(new Command.OpenStream(write, "bob", List.of(), null, null)).state())
        .isEqualTo(SqlState.NOT_PERMITTED);
  }

  @Test
  void aGatewayThatIsMarkedDownOrRestartsLosesWhatItOpenedOrStreamsTo() {
    long joined = script.begin(null, orders);
    script.submit("gateway-2", new Command.OpenStream(joined, "ada", List.of(), null, null));
    long own = script.begin(null, invoices);
    Boot earlier = script.boot("gateway-2");
    script.submit(new Command.Mark(earlier, false));
    assertThat(script.state().writes()).containsOnlyKeys(own);
    assertThat(script.refusal(script.commit(joined, orders, 0)).state())
        .isEqualTo(SqlState.ROLLED_BACK);

    script.start("gateway-2");
    long later = script.submit("gateway-2", open(null, orders)).index();
    script.submit(new Command.Mark(earlier, false));
    script.start("gateway-1");
    assertThat(script.state().writes()).containsOnlyKeys(later);
  }

  @Test
  void commitTimesRiseInWholeMicrosecondsWhenTheClockStepsBack() {
    for (long nanos : new long[] {5_000_700, 100, 0, -3_600_000_000_000L, 1}) {
      script.clock = script.clock.plusNanos(nanos);
      script.write(orders, 0);
    }
    assertThat(script.deltas)
        .extracting(DeltaRecord::committedAt)
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(time -> time.equals(time.truncatedTo(ChronoUnit.MICROS)));
  }

  @Test
  void aTableWhoseChangesPileUpIsRefusedBeforeItHasTakenTheOthersRoom() {
    script.start("gateway-2", 60_000);
    int stuck = script.create("stuck");
    int other = script.create("other");
    long last = script.write(stuck, IntStream.range(0, 10).toArray());
    script.restartFromSnapshot();

    long write = script.begin(null, stuck);
    assertThat(script.refusal(script.commit(write, stuck, 0)).state())
        .isEqualTo(SqlState.UNAVAILABLE);
    script.write(other, 0);

    script.submit(
        new Command.Release(
            stuck, LongStream.generate(() -> last).limit(Shards.DEFAULT).toArray()));
    script.submit(script.commit(write, stuck, 0));
    assertThat(script.state().backlog().bytes())
        .isEqualTo(Backlog.of(script.state().tables().values()).bytes());
  }
}
