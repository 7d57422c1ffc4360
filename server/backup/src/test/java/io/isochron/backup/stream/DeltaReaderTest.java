package io.isochron.backup.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.SystemScheduler;
import io.isochron.rpc.Credentials;
import io.isochron.rpc.NettyNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeltaReaderTest {
  @Test
  void aCommitThatNoLogCouldTakeCallsForASnapshot() {
    StreamPosition from = StreamPosition.of(CatalogState.UNFORMED);
    EventRecord event =
        new EventRecord(1, Instant.EPOCH, 0, "ada", AuditEvent.of("alter_type", "place", ""));
    Commit commit = new Commit(null, null, List.of(event), new byte[3 << 20]);
    var begin = new StreamRecord.Begin(from, List.of(commit), List.of(), List.of());
    var page =
        new StreamMethods.Page(
            List.of(new StreamMethods.Planned(begin, List.of())),
            StreamRecord.Checkpoint.of(CatalogState.UNFORMED),
            1,
            3,
            Map.of());
    try (NettyNetwork network =
        new NettyNetwork(new Credentials("reader", new byte[1], null), 1, 1, _ -> {})) {
      DeltaReader reader =
          new DeltaReader(_ -> network, new SystemScheduler(1, _ -> {}), List.of());
      assertThatThrownBy(() -> reader.read(page, from, _ -> {}, Duration.ZERO))
          .isInstanceOfSatisfying(
              IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.HISTORY_GONE));
    }
  }
}
