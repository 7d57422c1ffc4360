package io.isochron.catalog.machine;

import static io.isochron.catalog.machine.Script.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Shards;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TablesTest {
  private final Script script = new Script();
  private final int orders = script.create("orders");

  @Test
  void definitionsCannotOutgrowTheMessageThatStartsANode() {
    Column huge = new Column(ColumnIds.of(0, true), "id", DataType.TEXT, true, "x".repeat(9 << 20));
    Schema schema = new Schema(List.of(huge), List.of(huge.id()));
    List<String> engines = script.table(orders).engines();
    script.submit(new Command.CreateTable("first", schema, engines, "owner", null));
    assertThatThrownBy(
            () -> script.submit(new Command.CreateTable("second", schema, engines, "owner", null)))
        .hasMessageContaining("16 MB");
    assertThat(script.state().tableIds()).doesNotContainKey("second");
  }

  @Test
  void aStageIsSpentOnceEveryShardHasReleasedIt() {
    long write = script.begin(null, orders);
    long delta = script.submit(script.commit(write, orders, 0, 1)).delta();
    long next = script.write(orders, 0);
    long[] through = new long[Shards.DEFAULT];
    through[0] = delta;
    script.submit(new Command.Release(orders, through));
    assertThat(script.state().isSpent(write)).isFalse();

    Arrays.fill(through, delta);
    script.submit(new Command.Release(orders, through));
    assertThat(script.state().isSpent(write)).isTrue();
    Shard shard = script.table(orders).shards().getFirst();
    assertThat(shard.released()).isEqualTo(delta);
    assertThat(shard.pending()).extracting(Change::delta).containsExactly(next);
  }

  @Test
  void earlierStatesNeverChange() {
    Random random = new Random(1);
    List<Map.Entry<byte[], Table>> seen = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      long[] through = new long[Shards.DEFAULT];
      through[0] = script.write(orders, 0) - random.nextInt(40);
      long write = script.begin(null, orders);
      // The second shard is unsealed, so the first one's change is made and then thrown away.
      List<Staged> own = script.commit(write, orders, 0, 1).own();
      script.refusal(
          new Command.Commit(
              write,
              own,
              List.of(script.seal(own.getFirst()), new Command.Seal(own.getLast(), List.of())),
              null));
      script.submit(new Command.Abort(write));
      script.submit(new Command.Release(orders, through));
      seen.add(Map.entry(Codec.of(Table.class).encode(script.table(orders)), script.table(orders)));
    }
    seen.forEach(
        it -> assertThat(it.getValue()).isEqualTo(Codec.of(Table.class).decode(it.getKey())));
  }

  @Test
  void aDroppedTableStaysReadableAndNoIdIsUsedTwice() {
    long written = script.write(orders, 0);
    assertThat(
            script
                .refusal(new Command.CreateTable("orders", SCHEMA, Script.ENGINES, "ada", null))
                .state())
        .isEqualTo(SqlState.DUPLICATE_TABLE);
    script.submit(new Command.DropTable(orders, false, false, "ada", null));
    assertThat(script.refusal(Script.open(null, orders)).state())
        .isEqualTo(SqlState.UNDEFINED_TABLE);
    int second = script.create("orders");
    assertThat(script.state().table("orders", written).orElseThrow().id()).isEqualTo(orders);

    long write = script.begin(null, second);
    script.submit(script.commit(write, second, 3));
    script.submit(new Command.DropTable(second, true, false, "ada", null));
    assertThat(script.state().isSpent(write)).isTrue();
    assertThat(script.create("other")).isGreaterThan(second);
  }

  @Test
  void aTableNeedsItsEnginesAndTwoMachines() {
    assertThat(
            script
                .refusal(
                    new Command.CreateTable("t", SCHEMA, List.of("row", "gateway"), "ada", null))
                .state())
        .isEqualTo(SqlState.INVALID_PARAMETER);
    assertThat(
            script
                .refusal(new Command.CreateTable("t", SCHEMA, List.of("row"), "ada", null))
                .state())
        .isEqualTo(SqlState.UNAVAILABLE);
  }

  @Test
  void aNodeIsRemovedOnlyOnceItsCopiesHaveMoved() {
    List<String> before = script.table(orders).shards().getFirst().holders();
    List<String> after = List.of("row-2", "column-1", "memory-1");
    Command place =
        new Command.Place(
            IntStream.range(0, Shards.DEFAULT)
                .mapToObj(shard -> new Command.Move(orders, shard, before, after))
                .toList());
    script.submit(place);
    assertThat(script.refusal(new Command.RetireNode("row-1")).message()).contains("no other node");
    assertThat(script.refusal(new Command.RemoveNode("row-1")).message())
        .contains("still holds copies");

    script.submit(new Command.AddNode(Script.node("row-2")));
    script.submit(new Command.RetireNode("row-1"));
    script.submit(place);
    script.submit(new Command.Place(List.of(new Command.Move(orders, 0, before, before))));
    script.submit(new Command.RemoveNode("row-1"));
    assertThat(script.state().nodes()).doesNotContainKey("row-1");
    assertThat(script.runOf("row-1")).isNull();
  }

  @Test
  void aNodeCannotLeaveWithOneOfSeveralCopiesThatHasNowhereToGo() {
    script.submit(new Command.AddNode(Script.node("memory-2")));
    script.submit(new Command.SetEngines(orders, List.of("row", "column", "memory", "memory")));
    assertThat(script.refusal(new Command.RetireNode("memory-2")).message())
        .contains("no other node");

    script.submit(new Command.AddNode(Script.node("memory-3")));
    script.submit(new Command.RetireNode("memory-2"));
    assertThat(script.refusal(new Command.RetireNode("memory-3")).message())
        .contains("no other node");
  }

  @Test
  void aNodeCannotLeaveIfAnEarlierLeaverNeedsItsMachine() {
    script.submit(new Command.AddNode(Script.node("row-2")));
    script.submit(new Command.CreateTable("pair", SCHEMA, List.of("row"), "ada", null));
    script.submit(new Command.AddNode(Script.node("row-3")));
    script.submit(new Command.RetireNode("row-1"));
    assertThat(script.refusal(new Command.RetireNode("row-3")).message()).contains("\"pair\"");
  }

  @Test
  void theLastGatewayThatIsNotLeavingStays() {
    script.submit(new Command.RetireNode("gateway-1"));
    assertThat(script.refusal(new Command.RetireNode("gateway-2")).message())
        .contains("last gateway");
    script.submit(new Command.RetireNode("gateway-1"));
  }

  @Test
  void aRemovalThatACommitHasOvertakenIsRefused() {
    script.submit(new Command.AddNode(Script.node("row-2")));
    script.start("row-2");
    long write = script.begin(null, orders);
    List<Staged> staged =
        script.commit(write, orders, 0).seals().stream().map(Command.Seal::staged).toList();
    Command.Seal seal =
        new Command.Seal(staged.getFirst(), List.of(script.boot("row-2"), script.boot("column-1")));
    script.submit(new Command.RetireNode("row-2"));
    script.submit(new Command.Commit(write, staged, List.of(seal), null));

    assertThat(script.refusal(new Command.RemoveNode("row-2")).message())
        .contains("still has a write");
  }

  @Test
  void ofAReleaseAndAMoveDecidedFromTheSameStateOnlyTheFirstRuns() {
    long[] through = new long[Shards.DEFAULT];
    through[0] = script.write(orders, 0);
    List<String> holders = script.table(orders).shards().getFirst().holders();
    Command release = new Command.Release(orders, through);
    Command drop =
        new Command.Place(List.of(new Command.Move(orders, 0, holders, holders.subList(0, 2))));
    long known = script.state().index();

    script.submit(new Command.Decided(known, release));
    assertThat(script.refusal(new Command.Decided(known, drop)).state())
        .isEqualTo(SqlState.ROLLED_BACK);
    assertThat(script.table(orders).shards().getFirst().holders()).isEqualTo(holders);

    known = script.state().index();
    script.write(orders, 0);
    script.submit(new Command.Decided(known, drop));
    assertThat(script.refusal(new Command.Decided(known, release)).state())
        .isEqualTo(SqlState.ROLLED_BACK);
  }
}
