package io.isochron.engine.columns;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A copy's latest contents, and the hand-over of runs between its readers and writers. */
final class RunSet<P extends Piece> {
  /** Contents whose runs stay readable until this is closed. */
  record Pinned<P extends Piece>(Contents<P> contents) implements AutoCloseable {
    @Override
    public void close() {
      contents.runs().forEach(Run::release);
    }
  }

  private final RunStore store;

  /** Held while new contents are worked out, which may read the disk. Readers never take it. */
  private final ReentrantLock publishing = new ReentrantLock();

  // Guarded by this.
  private Contents<P> contents;
  private final List<Run> replaced = new ArrayList<>();
  private boolean keepingFiles;

  RunSet(RunStore store, Contents<P> contents) {
    this.store = store;
    this.contents = contents;
    store.budget().charge(contents.memoryBytes());
  }

  /** The contents, whose runs may close at any moment. */
  synchronized Contents<P> peek() {
    return contents;
  }

  synchronized Pinned<P> borrow() {
    contents.runs().forEach(Run::retain);
    return new Pinned<>(contents);
  }

  /** Changes the contents, and discards the runs, old or newly written, that are left out. */
  void publish(List<Run> written, UnaryOperator<Contents<P>> change) {
    publishing.lock();
    try {
      Contents<P> before = peek();
      Contents<P> after = before;
      try {
        after = change.apply(before);
      } finally {
        List<Run> left = new ArrayList<>(before.runs());
        left.addAll(written);
        left.removeAll(after.runs());
        store.budget().charge(after.memoryBytes() - before.memoryBytes());
        synchronized (this) {
          contents = after;
          replaced.addAll(left);
        }
      }
    } finally {
      publishing.unlock();
    }
    discardReplaced();
  }

  /** Runs a checkpoint, during which no file of the contents that it is given is deleted. */
  void keepingFiles(Consumer<Contents<P>> checkpoint) {
    Contents<P> kept;
    synchronized (this) {
      keepingFiles = true;
      kept = contents;
    }
    try {
      checkpoint.accept(kept);
    } finally {
      synchronized (this) {
        keepingFiles = false;
      }
    }
    discardReplaced();
  }

  private void discardReplaced() {
    List<Run> unused;
    synchronized (this) {
      unused = keepingFiles ? List.of() : List.copyOf(replaced);
      replaced.removeAll(unused);
    }
    unused.forEach(store::discard);
  }

  synchronized void close() {
    store.budget().charge(-contents.memoryBytes());
    contents.runs().forEach(Run::release);
    replaced.forEach(Run::release);
  }
}
