package io.isochron.catalog.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.feed.StateDigest;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.SecondZone;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader and a follower, over a log whose entries commit when a test says so. */
class DeciderTest {
  private static final class Members implements Decider.Log {
    final Scheduler clock;
    final Replica leader;
    final Replica follower;
    final Decider decider;
    final Map<Entry, CompletableFuture<Outcome>> uncommitted = new LinkedHashMap<>();
    final Boot boot = new Boot("gateway-1", 2);
    long term = 1;
    long committed = 1;
    long sequence;

    Members(Scheduler clock) {
      this.clock = clock;
      leader = new Replica(new SimDisk(0).mount(), clock);
      follower = new Replica(new SimDisk(0).mount(), clock);
      List<Node> nodes = List.of(Node.of("gateway-1", "gateway", "g:1", "g"));
      Request form = new Request.Bootstrap(SimDisk.CLUSTER, nodes);
      byte[] first = new Entry(Instant.EPOCH, form, true, 0, Format.CURRENT).encode();
      leader.apply(1, first);
      follower.apply(1, first);
      decider = new Decider(leader, this, clock);
      var _ = send(new Request.Start("gateway-1", 0, 1, 0));
      commitAll();
    }

    Request open(String label) {
      return submit(new Command.Open("admin", new Command.Claim(List.of(), null, label, false)));
    }

    Request commit(long write) {
      return submit(new Command.Commit(write, List.of(), List.of(), null));
    }

    Request submit(Command command) {
      return new Request.Submit(boot, sequence++, 0, command);
    }

    CompletableFuture<Outcome> send(Request request) {
      return send(request, null);
    }

    CompletableFuture<Outcome> send(Request request, CompletableFuture<?> proof) {
      var outcome =
          decider.append(new Entry(clock.now(), request), proof == null ? null : _ -> proof);
      clock.sleep(Duration.ofMillis(1));
      return outcome;
    }

    Outcome run(Request request) {
      var outcome = send(request);
      while (!outcome.isDone()) {
        commitAll();
      }
      return Futures.join(outcome);
    }

    void commitAll() {
      commitAll(entry -> entry);
    }

    void commitAll(UnaryOperator<Entry> asRun) {
      var entries = List.copyOf(uncommitted.entrySet());
      var answers = new ArrayList<Runnable>();
      for (var entry : entries) {
        byte[] bytes = asRun.apply(entry.getKey()).encode();
        committed++;
        Outcome outcome = leader.apply(term, committed, bytes, committed);
        assertThat(follower.apply(term, committed, bytes, committed)).isEqualTo(outcome);
        CompletableFuture<Outcome> waiting = entry.getValue();
        answers.add(() -> waiting.complete(outcome));
      }
      uncommitted.clear();
      StateDigest digest = new StateDigest(Format.CURRENT);
      assertThat(digest.of(follower.snapshot().machine()))
          .isEqualTo(digest.of(leader.snapshot().machine()));
      answers.forEach(Runnable::run);
      clock.sleep(Duration.ofMillis(1));
    }

    @Override
    public long term() {
      return term;
    }

    @Override
    public boolean leadsIn(long some) {
      return some == term;
    }

    @Override
    public long nextIndex() {
      return committed + uncommitted.size() + 1;
    }

    @Override
    public CompletableFuture<Outcome> write(Entry entry) {
      return uncommitted.computeIfAbsent(entry, _ -> new CompletableFuture<>());
    }

    @Override
    public void fail(Throwable cause) {
      throw new AssertionError(cause);
    }
  }

  private static void play(Consumer<Members> scene) {
    new SimWorld(1).run(Duration.ofMinutes(1), clock -> scene.accept(new Members(clock)));
  }

  private static void assertAsksAgain(CompletableFuture<Outcome> outcome) {
    assertThatThrownBy(() -> Futures.join(outcome))
        .isInstanceOfSatisfying(
            IsochronException.class,
            it -> assertThat(it.state()).isEqualTo(SqlState.NODE_UNREACHABLE));
  }

  @Test
  void requestsAreDecidedOnResultsThatHaveYetToCommit() {
    play(
        members -> {
          long write = members.nextIndex();
          var open = members.send(members.open("once"));
          var commit = members.send(members.commit(write));
          var again = members.send(members.open("once"));
          assertThat(members.uncommitted).hasSize(3);
          assertThat(List.of(open, commit, again)).noneMatch(CompletableFuture::isDone);
          assertThat(members.leader.state().writes()).isEmpty();

          members.commitAll();
          assertThat(commit.join().committed()).isTrue();
          assertThat(again.join().refusal().state()).isEqualTo(SqlState.UNIQUE_VIOLATION);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"index", "term", "predecessor"})
  void aResultThatMissesWhatItCountedOnIsVoidAndItsRetryRunsOnce(String missed) {
    play(
        members -> {
          var first = members.send(members.open("first"));
          Request request = members.open("second");
          var second = members.send(request);
          switch (missed) {
            case "index" -> members.committed++;
            case "term" -> members.term++;
            default -> {
              members.uncommitted.remove(members.uncommitted.keySet().iterator().next());
              members.committed++;
            }
          }
          members.commitAll();

          assertThat(first.isDone() && !first.isCompletedExceptionally()).isFalse();
          assertAsksAgain(second);
          assertThat(members.follower.state().writes()).isEmpty();
          Outcome retried = members.run(request);
          assertThat(members.run(request)).isEqualTo(retried);
          assertThat(members.follower.state().writes()).containsOnlyKeys(retried.index());
        });
  }

  @Test
  void aFirstAttemptsRefusalTakesNoEntryButWaitsForItsProofAndItsCause() {
    play(
        members -> {
          var _ = members.send(members.open("taken"));
          CompletableFuture<Long> proof = new CompletableFuture<>();
          var unproved = members.send(members.open("taken"), proof);
          var proved = members.send(members.open("taken"), CompletableFuture.completedFuture(1));
          assertThat(members.uncommitted).hasSize(1);
          assertThat(proved).isNotDone();

          members.commitAll();
          assertThat(proved.join().refusal()).isNotNull();
          assertThat(unproved).isNotDone();
          proof.completeExceptionally(SqlState.NODE_UNREACHABLE.error("deposed"));
          assertAsksAgain(unproved);
        });
  }

  @Test
  void aRefusalWhoseCauseWasVoidIsNotGiven() {
    play(
        members -> {
          var _ = members.send(members.open("taken"));
          var refused = members.send(members.open("taken"), CompletableFuture.completedFuture(1));
          members.committed++;
          members.commitAll();
          assertAsksAgain(refused);
        });
  }

  @Test
  void commitsThatMissTheSecondZoneStayRefusedAndTheLogsPartThere() {
    play(
        members -> {
          long one = members.run(members.open(null)).index();
          long other = members.run(members.open(null)).index();
          Request commit = members.commit(other);
          var first = members.send(members.commit(one));
          var second = members.send(commit);
          var bookkeeping = members.send(members.open(null));
          CatalogState before = members.follower.state();
          members.commitAll(entry -> entry.with(new SecondZone.Missed(99)));

          assertThat(List.of(first.join(), second.join(), members.run(commit)))
              .allMatch(it -> it.refusal() != null && it.restsOn() == 99);
          assertAsksAgain(bookkeeping);
          assertThat(members.follower.state()).isSameAs(before);
          long next = members.run(members.commit(one)).accepted().index();
          assertThat(members.follower.state().lineage().termBeganAt()).isEqualTo(next);
        });
  }

  @Test
  void aRequestThatIsLoggedAfterTheVersionHasRisenIsVoid() {
    play(
        members -> {
          var outcome = members.write(new Entry(Instant.EPOCH, members.open(null)));
          members.commitAll();
          assertThat(outcome.join().refusal().state()).isEqualTo(SqlState.NODE_UNREACHABLE);
          assertThat(members.follower.state().writes()).isEmpty();
        });
  }
}
