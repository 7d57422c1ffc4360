package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Labels;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.RestoredState;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.Codec;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.rpc.Method;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeRestoreTest {
  private static final int FILES = 8500;

  @Test
  void aStateThatOutgrowsAMessageIsRestored(@TempDir Path folder) {
    try (Members members = new Members(folder, List.of("catalog-1"), 1000)) {
      List<Node> nodes = new ArrayList<>(members.nodes());
      List.of("row-1", "row-2").forEach(name -> nodes.add(members.node(name)));
      Column key = new Column(ColumnIds.of(0, true), "id", DataType.TEXT, true, null);
      Schema schema = new Schema(List.of(key), List.of(key.id()));
      Command create = new Command.CreateTable("t", schema, List.of("row"), "ada", null);
      Machine machine = new Machine(Labels.NONE);
      List<Step> steps = new ArrayList<>();
      for (Request request :
          List.of(
              new Request.Bootstrap(UUID.randomUUID(), nodes),
              new Request.Start("gateway-2", 0, 0, 0),
              new Request.Submit(new Boot("gateway-2", 2), 0, 0, create))) {
        steps.add(machine.apply(steps.size() + 1, new Entry(Instant.now(), request)));
      }
      CatalogState state =
          RestoredState.of(
              steps.getLast().state(), UUID.randomUUID(), nodes, _ -> longHistory(), _ -> true);
      assertThat(Codec.of(CatalogState.class).encode(state).length)
          .isGreaterThan(Method.MAX_MESSAGE_BYTES);

      members.start("catalog-1");
      CatalogAdmin admin = members.admin();
      steps.forEach(step -> admin.inherit(state, step.deltas(), step.events(), members.deadline()));
      admin.restore(state, members.deadline());

      assertThat(members.join("gateway-1").state().table("t", 1).orElseThrow().history().files())
          .hasSize(FILES);
    }
  }

  /** With the whole keys that format 1 listed. */
  private static TableHistory longHistory() {
    byte[] key = new byte[4000];
    ColdFile.Extent index = new ColdFile.Extent(0, 1, 0);
    List<ColdFile> files =
        IntStream.range(0, FILES)
            .mapToObj(n -> new ColdFile("f" + n, 0, 1, 1, 0, index, key, key, 1, false))
            .toList();
    return TableHistory.whole(null, null)
        .withFiles(0, List.of(), List.of(new ColdRange(0, 1, files)));
  }

  @Test
  void soIsAFileOfDeltasThatOutgrowsAMessage(@TempDir Path folder) {
    try (Members members = new Members(folder, List.of("catalog-1"), 1000, 4096)) {
      Machine machine = new Machine(Labels.NONE);
      AtomicLong index = new AtomicLong();
      Function<Request, Step> log =
          it -> machine.apply(index.incrementAndGet(), new Entry(Instant.now(), it));
      Function<Command, Step> submit =
          it ->
              log.apply(new Request.Submit(new Boot("gateway-2", 2), index.get(), index.get(), it));
      var _ = log.apply(new Request.Bootstrap(UUID.randomUUID(), members.nodes()));
      Step last = log.apply(new Request.Start("gateway-2", 0, 0, 0));
      List<String> tables = IntStream.range(0, 70).mapToObj("%060d"::formatted).toList();
      List<DeltaRecord> deltas = new ArrayList<>();
      while (deltas.size() < 16_384) {
        String label = "write " + deltas.size();
        long write =
            submit
                .apply(new Command.Open("ada", new Command.Claim(List.of(), null, label, false)))
                .outcome()
                .accepted()
                .index();
        last = submit.apply(new Command.Commit(write, List.of(), List.of(), null));
        DeltaRecord made = last.deltas().getFirst();
        deltas.add(
            new DeltaRecord(
                made.delta(),
                made.committedAt(),
                write,
                label,
                "ada",
                tables,
                0,
                null,
                made.kind()));
      }
      assertThat(
              Codec.of(CatalogMethods.Deltas.class)
                  .encode(new CatalogMethods.Deltas(deltas))
                  .length)
          .isGreaterThan(Method.MAX_MESSAGE_BYTES);
      CatalogState state =
          RestoredState.of(
              last.state(), UUID.randomUUID(), members.nodes(), _ -> longHistory(), _ -> true);

      members.start("catalog-1");
      members.admin().inherit(state, deltas, List.of(), members.deadline());
      members.admin().restore(state, members.deadline());
      assertThat(members.join("gateway-1").deltas(16_383, 1, members.deadline()))
          .containsExactly(deltas.getLast());
    }
  }
}
