package io.isochron.pgwire;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.core.run.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link QueuedRuns} of a statement ahead of their messages, and keeps the answers until
 * those are taken. Runs on the connection's event loop.
 */
final class Batches {
  /** The outcome of a run that has been done. */
  record Answer(CompletableFuture<Result> result, FormatCodes formats) {}

  /**
   * How long it waits for the rest of a batch whose client has asked for no answer yet. Each part
   * that ran alone would take about as long, for its proof and its lookups.
   */
  private static final Duration GATHERING = Duration.ofMillis(1);

  private final Conversation conversation;
  private final Session session;
  private final GroupSize size = new GroupSize();
  private final Deque<Answer> answers = new ArrayDeque<>();

  Batches(Conversation conversation, Session session) {
    this.conversation = conversation;
    this.session = session;
  }

  /** Whether the next messages are those of runs that have been done. */
  boolean isAhead() {
    return !answers.isEmpty();
  }

  @Nullable Answer take() {
    return answers.poll();
  }

  /** Does the run that a Bind begins, if others can go with it, and then goes on. */
  void runAhead(
      ParsedStatement statement, String name, Message bind, Runnable beforeRunning, Runnable next) {
    Runnable offer = () -> offer(statement, name, bind, beforeRunning, next);
    if (isAhead() || !QueuedRuns.mayFollow(conversation.queued()) || !statement.mayRunTogether()) {
      next.run();
    } else if (size.wantsMany() && !conversation.hasRequest()) {
      conversation.awaitRequest(GATHERING, offer);
    } else {
      offer.run();
    }
  }

  private void offer(
      ParsedStatement statement, String name, Message bind, Runnable beforeRunning, Runnable next) {
    int most = size.next();
    QueuedRuns runs =
        most == 1
            ? null
            : QueuedRuns.find(statement, name, bind, conversation.queued(), most, session);
    if (runs == null || runs.count() < 2) {
      next.run();
      return;
    }
    beforeRunning.run();
    conversation.reach(runs.messages());
    settle(
        session::admit,
        runs,
        next,
        _ ->
            settle(
                () -> statement.prepared().executeTogether(runs.count(), runs.parameters()),
                runs,
                next,
                results -> {
                  size.note(runs.count(), results.size());
                  for (int i = 0; i < results.size(); i++) {
                    answers.add(new Answer(completedFuture(results.get(i)), runs.formats().get(i)));
                  }
                  runAhead(statement, name, bind, beforeRunning, next);
                }));
  }

  /** Takes a step. If it fails, that is the answer to the first run's Execute. */
  private <T> void settle(
      Supplier<CompletableFuture<T>> step, QueuedRuns runs, Runnable ifFailed, Consumer<T> next) {
    CompletableFuture<T> outcome = completedFuture(runs).thenCompose(_ -> step.get());
    conversation.await(
        outcome.handle((_, failure) -> failure == null),
        succeeded -> {
          if (succeeded) {
            next.accept(Futures.join(outcome));
          } else {
            answers.add(
                new Answer(outcome.thenApply(_ -> new Result.Empty()), runs.formats().getFirst()));
            ifFailed.run();
          }
        });
  }

  /** After an error, no more of their messages will be taken. */
  void drop() {
    for (Answer answer : answers) {
      if (answer.result.state() == Future.State.SUCCESS
          && answer.result.resultNow() instanceof Result.Rows rows) {
        rows.source().close();
      }
    }
    answers.clear();
    size.reset();
  }
}
