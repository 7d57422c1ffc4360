package io.isochron.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Labels;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.Rules;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Piece;
import io.isochron.catalog.wire.Seen;
import io.isochron.client.OperatorMethods;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import io.isochron.rpc.NettyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AcrossRecoveryTest {
  private static final String MEMBER = "catalog-1";

  /** One history of a catalog, in which the member has committed a delta under a label. */
  private static final class History {
    CatalogState state = CatalogState.UNFORMED;
    final List<DeltaRecord> deltas = new ArrayList<>();
    final List<EventRecord> events = new ArrayList<>();
    Accepted last;

    History(Node member, boolean isRecovered, String label) {
      log(new Entry(Instant.EPOCH, new Request.Bootstrap(new UUID(1, 2), List.of(member))));
      if (isRecovered) {
        Request recover = new Request.Recover(List.of(MEMBER), List.of(), List.of(), 0, 1L << 50);
        log(Entry.untimed(recover).beginning(1));
      }
      submit(new Command.Open("ada", new Command.Claim(List.of(), null, label, false)));
      submit(new Command.Commit(last.index(), List.of(), List.of(), null));
    }

    private void submit(Command command) {
      Request request =
          new Request.Submit(state.nodes().get(MEMBER).currentBoot(), state.index(), 0, command);
      log(new Entry(Instant.EPOCH, request));
    }

    private void log(Entry entry) {
      Step step = Rules.apply(state, state.index() + 1, entry, Labels.NONE);
      last = step.outcome().accepted();
      state = step.state();
      deltas.addAll(step.deltas());
      events.addAll(step.events());
    }
  }

  @Test
  void aBackupTakesNothingFromTheHistoryThatFollowsARecovery(@TempDir Path folder)
      throws Exception {
    ConfigFile file = ConfigFile.in(folder);
    file.write(ClusterConfig.local(20_000, Map.of(Node.CATALOG, 1)));
    file.secrets().generate();
    try (NettyNetwork network =
        new NettyNetwork(file.secrets().credentials(MEMBER, false), 1, 1, _ -> {})) {
      String address = "127.0.0.1:" + network.listen(new Address("127.0.0.1", 0));
      String configured = file.read().catalogAddresses().getFirst();
      Files.writeString(file.path(), Files.readString(file.path()).replace(configured, address));
      Node member = Node.of(MEMBER, Node.CATALOG, address, MEMBER);
      History lost = new History(member, false, "lost");
      History next = new History(member, true, "next");
      AtomicReference<byte[]> served =
          new AtomicReference<>(Codec.versioned(CatalogState.class).encode(lost.state));

      // The recovery comes just after the backup has taken its state.
      network.serve(
          BackupMethods.STATE,
          _ -> completedFuture(new Piece(0, served.get().length, served.get())));
      network.enter(next.state.lineage().era());
      network.serve(
          OperatorMethods.MEMBERS,
          _ -> completedFuture(new OperatorMethods.Members(next.state.nodes(), List.of())));
      network.serve(OperatorMethods.SUBMIT, _ -> completedFuture(next.last));
      network.serve(
          BackupMethods.DELTAS, _ -> completedFuture(new CatalogMethods.Deltas(next.deltas)));
      network.serve(
          BackupMethods.EVENTS, _ -> completedFuture(new CatalogMethods.Events(next.events)));
      network.serve(
          CatalogMethods.LAST_SEEN, _ -> completedFuture(Seen.of(next.state, 0, Instant.EPOCH)));

      BackupLocation place = BackupLocation.of(folder.resolve("backup").toString(), Map.of());
      assertThatThrownBy(() -> Backup.take(file, place))
          .hasMessageContaining("the catalog was recovered during the backup");
      assertThat(place.isSealed()).isFalse();

      // This is the refusal upon which an incremental backup begins a new chain.
      BackupLocation begun = BackupLocation.of(folder.resolve("begun").toString(), Map.of());
      begun.claim();
      assertThat(begun.tryToBegin(new Receipts.Start(lost.state, lost.deltas, 0), "")).isTrue();
      served.set(Codec.versioned(CatalogState.class).encode(next.state));
      assertThatThrownBy(() -> Backup.resume(file, begun))
          .isInstanceOfSatisfying(
              IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.HISTORY_GONE));
    }
  }
}
