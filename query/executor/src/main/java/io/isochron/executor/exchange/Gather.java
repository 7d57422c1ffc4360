package io.isochron.executor.exchange;

import io.isochron.core.run.Futures;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads parts in turn, while other threads work ahead on the next ones. No thread waits for the
 * reader: one that is far enough ahead puts its part aside, for which there must be memory to
 * spare.
 */
final class Gather implements RowCursor {
  private final Parts parts;
  private final Task leader;
  private final Memory.Share spare;

  /** Pays instead of {@link #spare} if the rows that are to be read have filled the buffers. */
  private final Memory.Share aside;

  private final Deque<Slot> open = new ArrayDeque<>();
  private final Deque<Rows> ready = new ArrayDeque<>();
  private int nextPart;

  /** Nothing is read ahead until the first part has given something, which may be all it takes. */
  private boolean readsAhead;

  private volatile boolean closed;

  Gather(Parts parts, Task leader) {
    this.parts = parts;
    this.leader = leader;
    spare = leader.buffers().share("reading ahead");
    aside = leader.memory().apart().share("reading ahead");
    leader.prepareForks();
  }

  /** One open part. */
  private final class Slot {
    final boolean isPaid;
    final Task.Fork task;
    final Memory.Share ahead;
    final RowCursor rows;
    final List<Rows> batches = new ArrayList<>();
    Job filling;
    boolean ended;
    volatile boolean isAwaited;

    Slot(int part, boolean isPaid) {
      this.isPaid = isPaid;
      task = leader.fork(Gather.this::checkOpen, isPaid);
      ahead = task.memory().share("reading ahead");
      rows = Cursors.lazy(() -> parts.open(part, task));
      filling = startFilling();
    }

    Job startFilling() {
      isAwaited = !readsAhead;
      return leader.resources().start(this::fill);
    }

    private void fill() {
      long most = task.sizes().leaf() / (isPaid ? 1 : 8);
      for (long weight = 0; weight < most && !(isAwaited && weight > 0); ) {
        checkOpen();
        Rows batch = rows.next();
        if (batch == null) {
          ended = true;
          return;
        }
        batches.add(batch);
        ahead.setPastLimit(ahead.bytes() + batch.byteSize());
        weight += Sizes.weight(batch);
      }
    }

    void close() {
      filling.finish();
      rows.close();
      task.close();
      (aside.bytes() > 0 ? aside : spare).add(isPaid ? -task.sizes().taskBytes() : 0);
    }
  }

  private void checkOpen() {
    if (closed) {
      throw Stage.unwanted();
    }
  }

  @Override
  public @Nullable Rows next() {
    while (ready.isEmpty()) {
      leader.admit(Long.MAX_VALUE);
      openMore();
      Slot head = open.peek();
      if (head == null) {
        return null;
      }
      head.isAwaited = true;
      leader.resources().awaitAny(List.of(head.filling), leader::checkCancelled);
      readsAhead = true;
      ready.addAll(head.batches);
      head.batches.clear();
      head.ahead.set(Math.min(head.ahead.bytes(), ready.stream().mapToLong(Rows::byteSize).sum()));
      if (head.filling.outcome().isCompletedExceptionally()) {
        if (ready.isEmpty()) {
          Futures.join(head.filling.outcome());
        }
      } else if (head.ended) {
        open.remove().close();
      } else {
        head.filling = head.startFilling();
      }
    }
    return ready.remove();
  }

  private void openMore() {
    while (nextPart < parts.count() && (open.isEmpty() || readsAhead)) {
      boolean isPaid = readsAhead && open.size() < leader.threads() && reserve();
      if (!isPaid && !open.isEmpty()) {
        return;
      }
      open.add(new Slot(nextPart++, isPaid));
    }
  }

  /** It leaves half of the query's buffers to whatever reads its rows. */
  private boolean reserve() {
    long bytes = leader.sizes().taskBytes();
    return spare.bytes() + aside.bytes() + bytes <= leader.buffers().limit() / 2
        && (spare.tryAdd(bytes) || aside.tryAdd(bytes));
  }

  @Override
  public void close() {
    closed = true;
    open.forEach(Slot::close);
    open.clear();
    spare.close();
    aside.close();
  }
}
