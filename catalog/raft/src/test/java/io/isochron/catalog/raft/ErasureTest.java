package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class ErasureTest {
  private static final String SECRET = "a row that must not outlive its table";
  private static final int KEY = ColumnIds.of(0, true);
  private static final Schema SCHEMA =
      new Schema(List.of(new Column(KEY, "key", DataType.BYTEA, true, null)), List.of(KEY));

  @TempDir Path root;

  @ParameterizedTest(name = "the same entry creates a table: {0}")
  @ValueSource(booleans = {false, true})
  void aPurgedTablesRowsLeaveEveryMembersDiskAlsoThatOfOneThatWasCutOff(boolean replaced) {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog catalog = members.join("gateway-1");
      Consumer<Command> run = command -> catalog.submit(command, members.deadline());
      Stream.of("row-1", "row-2").forEach(it -> run.accept(new Command.AddNode(members.node(it))));
      var create = new Command.CreateTable("t", SCHEMA, List.of("row"), "ada", null);
      run.accept(create);
      Command.Open open = new Command.Open("ada", new Command.Claim(List.of(1), null, null, false));
      List<Command.Rows> rows = List.of(new Command.Rows(1, 0, 1, SECRET.getBytes(UTF_8)));
      run.accept(new Command.WriteRows(new Command.OpenLate(open, 1), rows, null));
      members.await("all hold the row", () -> THREE.stream().allMatch(it -> holds(members, it)));
      String away = without(THREE, members.leaderAmong(THREE)).getFirst();
      members.cut(away, THREE);

      var purge = new Command.DropTable(1, true, false, "ada", null);
      if (replaced) {
        var begin = new Command.Open("admin", new Command.Claim(List.of(), null, null, false));
        long write = catalog.submit(begin, members.deadline()).index();
        var both = List.of(new Command.As("admin", purge), new Command.As("admin", create));
        run.accept(new Command.Define(write, 1, both, List.of()));
        run.accept(new Command.CommitRows(write, List.of(), null));
      } else {
        run.accept(purge);
      }

      members.await(
          "only the absent member holds the row",
          () -> without(THREE, away).stream().noneMatch(it -> holds(members, it)));
      members.heal();
      members.await("none holds the row", () -> !holds(members, away));
      members.stopAll(THREE);
      THREE.forEach(members::start);
      assertThat(members.commit(catalog, 1)).isEqualTo(4);
    }
  }

  @Test
  void aSnapshotThatWasCutShortLeavesNoRowsBehind() {
    try (Members members = new Members(root, THREE, 20).form()) {
      Catalog catalog = members.join("gateway-1");
      String away = without(THREE, members.leaderAmong(THREE)).getFirst();
      members.cut(away, THREE);
      Consumer<Command> run = command -> catalog.submit(command, members.deadline());
      Stream.of("row-1", "row-2").forEach(it -> run.accept(new Command.AddNode(members.node(it))));
      run.accept(new Command.CreateTable("t", SCHEMA, List.of("row"), "ada", null));
      Command.Open open = new Command.Open("ada", new Command.Claim(List.of(1), null, null, false));
      List<Command.Rows> rows =
          List.of(new Command.Rows(1, 0, 1, SECRET.repeat(500).getBytes(UTF_8)));
      for (int delta = 1; delta <= 100; delta++) {
        run.accept(new Command.WriteRows(new Command.OpenLate(open, delta), rows, null));
      }
      AtomicBoolean cutShort = new AtomicBoolean();
      members.spare(
          (method, request) -> {
            boolean lost = method.name().equals("raft.install") && !isFirstPiece((byte[]) request);
            cutShort.compareAndSet(false, lost);
            return !lost;
          });
      members.await("a second piece is lost", cutShort::get);
      assertThat(holds(members, away)).isTrue();

      run.accept(new Command.DropTable(1, true, false, "ada", null));
      members.heal();
      members.await("none holds a row", () -> THREE.stream().noneMatch(it -> holds(members, it)));
    }
  }

  /** Ratis drops the tasks that its log has queued when it installs a snapshot. */
  @Test
  void aPurgeOfTheLogThatRatisDropsIsAskedForAgain() {
    try (Members members = new Members(root, List.of("catalog-1"), 1000).form()) {
      Catalog catalog = members.join("gateway-1");
      Consumer<Command> run = command -> catalog.submit(command, members.deadline());
      Stream.of("row-1", "row-2").forEach(it -> run.accept(new Command.AddNode(members.node(it))));
      run.accept(new Command.CreateTable("t", SCHEMA, List.of("row"), "ada", null));
      run.accept(new Command.DropTable(1, true, false, "ada", null));
      AtomicInteger purges = new AtomicInteger();
      RaftLog dropping =
          (RaftLog)
              Proxy.newProxyInstance(
                  RaftLog.class.getClassLoader(),
                  new Class<?>[] {RaftLog.class},
                  (_, method, _) -> {
                    if (!method.getName().equals("purge")) {
                      return TermIndex.valueOf(1, 1);
                    }
                    return purges.incrementAndGet() == 1
                        ? new CompletableFuture<Long>()
                        : CompletableFuture.completedFuture(1L);
                  });
      CatalogMember member = members.member("catalog-1");
      Erasure erasure =
          new Erasure(
              member.running(), dropping, LogFaults.machineOf(member), members.scheduler(), 1);

      members
          .scheduler()
          .start(
              () -> {
                erasure.step(); // This one pads the log.
                erasure.step();
                erasure.step();
              });
      members.await("it asks again", () -> purges.get() == 2);
    }
  }

  private static boolean isFirstPiece(byte[] request) {
    try {
      return InstallSnapshotRequestProto.parseFrom(request).getSnapshotChunk().getRequestIndex()
          == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A file that goes while it is being read leaves the question open. */
  private static boolean holds(Members members, String name) {
    try {
      for (Path file : members.files(name, "")) {
        if (Files.readString(file, ISO_8859_1).contains(SECRET)) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException e) {
      return holds(members, name);
    }
  }
}
