package io.isochron.catalog.client;

import java.util.concurrent.atomic.AtomicInteger;

/** An address that probes go to, and how promptly it answers them. Thread-safe. */
final class Contact {
  /** One that owes this many answers is not asked for more. */
  private static final int MOST_UNANSWERED = 512;

  final String address;
  private final AtomicInteger unanswered = new AtomicInteger();

  /** When it last answered, or was asked while it owed nothing. */
  private volatile long owesSince;

  private volatile boolean hasFailed;

  Contact(String address) {
    this.address = address;
  }

  boolean mayBeAsked() {
    return unanswered.get() < MOST_UNANSWERED;
  }

  /** Whether it gave its last answer, and has owed none since before this time. */
  boolean isPrompt(long lateBefore) {
    return !hasFailed && (unanswered.get() == 0 || owesSince - lateBefore > 0);
  }

  void asked(long now) {
    if (unanswered.getAndIncrement() == 0) {
      owesSince = now;
    }
  }

  void heard(long now, boolean isAnswer) {
    unanswered.decrementAndGet();
    owesSince = now;
    hasFailed = !isAnswer;
  }
}
