package io.isochron.core.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RequestSchedulerTest {
  private final List<Throwable> halts = new CopyOnWriteArrayList<>();
  private final List<Throwable> reports = new CopyOnWriteArrayList<>();
  private final Scheduler node =
      new SystemScheduler(2, 2, Cores.UNMANAGED, halts::add, reports::add);

  @Test
  void aBugInARequestIsReportedOnceAndFailsOnlyThatRequest() {
    Scheduler requests = node.forRequests();
    Error bug = new NoClassDefFoundError("a native library");

    assertThatThrownBy(() -> Futures.join(requests.spawn(() -> throwIn(requests, bug))))
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.INTERNAL));
    assertThat(reports).containsExactly(bug);
    assertThat(halts).isEmpty();
  }

  @Test
  void aBugInSharedStateOrAFullHeapStopsTheNode() {
    Error bug = new AssertionError("in an apply");
    Error full = new OutOfMemoryError();

    assertThatThrownBy(() -> throwIn(node, bug)).hasCause(bug);
    assertThatThrownBy(() -> throwIn(node.forRequests(), full)).hasCause(full);
    assertThat(halts).containsExactly(bug, full);
  }

  private static Done throwIn(Scheduler scheduler, Error error) {
    return scheduler.call(
        Scheduler.Pool.QUERY,
        () -> {
          throw error;
        });
  }
}
