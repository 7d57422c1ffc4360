package io.isochron.catalog.raft;

import io.isochron.core.run.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a term and a vote as soon as there is room. If Ratis saw that fail, it would end its
 * election and stay a candidate for good. Nor would going back to the gate do, as with no leader
 * that needs every member.
 */
final class PatientVotes {
  private static final Logger LOG = LoggerFactory.getLogger(PatientVotes.class);
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  private final Scheduler scheduler;
  private final LongConsumer beforeTerm;
  private final BooleanSupplier isStopped;
  private final Consumer<Throwable> failed;
  private final ReentrantLock writing = new ReentrantLock();
  private long storedTerm;
  private volatile boolean waiting;

  PatientVotes(
      Scheduler scheduler,
      LongConsumer beforeTerm,
      BooleanSupplier isStopped,
      Consumer<Throwable> failed) {
    this.scheduler = scheduler;
    this.beforeTerm = beforeTerm;
    this.isStopped = isStopped;
    this.failed = failed;
  }

  /** Whether a vote waits for room, and so holds Ratis's lock. */
  boolean isWaiting() {
    return waiting;
  }

  RaftStorageMetadataFile around(RaftStorageMetadataFile file) {
    return new RaftStorageMetadataFile() {
      @Override
      public RaftStorageMetadata getMetadata() throws IOException {
        return file.getMetadata();
      }

      @Override
      public void persist(RaftStorageMetadata vote) throws IOException {
        beforeTerm.accept(vote.getTerm());
        try {
          while (!tryToPersist(file, vote)) {
            scheduler.sleep(BETWEEN_TRIES);
          }
        } finally {
          waiting = false;
        }
      }
    };
  }

  /**
   * A candidate stores its own vote outside Ratis's lock, so two may come at once, and in either
   * order. Only the term counts, since a start takes the vote in it as spent.
   */
  private void persistInTurn(RaftStorageMetadataFile file, RaftStorageMetadata vote)
      throws IOException {
    writing.lock();
    try {
      if (vote.getTerm() >= storedTerm) {
        file.persist(vote);
        storedTerm = vote.getTerm();
      }
    } finally {
      writing.unlock();
    }
  }

  private boolean tryToPersist(RaftStorageMetadataFile file, RaftStorageMetadata vote)
      throws IOException {
    try {
      persistInTurn(file, vote);
      return true;
    } catch (IOException e) {
      if (isStopped.getAsBoolean() || Thread.currentThread().isInterrupted()) {
        throw e;
      }
      if (!RatisLog.isLackOfSpace(e)) {
        failed.accept(e);
        throw e;
      }
      if (!waiting) {
        LOG.error("This member cannot vote until its disk has room: {}", e.getMessage());
      }
      waiting = true;
      return false;
    }
  }
}
