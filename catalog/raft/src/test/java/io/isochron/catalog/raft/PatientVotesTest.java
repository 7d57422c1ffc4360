package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.SystemScheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class PatientVotesTest {
  private final List<String> steps = new CopyOnWriteArrayList<>();
  private final CompletableFuture<?> sync = new CompletableFuture<>();

  private final RaftStorageMetadataFile slow =
      new RaftStorageMetadataFile() {
        @Override
        public RaftStorageMetadata getMetadata() {
          return RaftStorageMetadata.getDefault();
        }

        @Override
        public void persist(RaftStorageMetadata vote) {
          steps.add("begin " + vote.getTerm());
          sync.join();
          steps.add("end " + vote.getTerm());
        }
      };

  /** Returns once it waits, for the disk or for its turn. */
  private FutureTask<Void> begin(PatientVotes votes, long term) {
    FutureTask<Void> vote =
        new FutureTask<>(
            () -> {
              votes
                  .around(slow)
                  .persist(RaftStorageMetadata.valueOf(term, RaftPeerId.valueOf("a")));
              return null;
            });
    Thread thread = Thread.ofPlatform().daemon().start(vote);
    while (thread.getState() != Thread.State.WAITING && !vote.isDone()) {
      Thread.onSpinWait();
    }
    return vote;
  }

  @ParameterizedTest
  @CsvSource({"6, begin 5; end 5; begin 6; end 6", "4, begin 5; end 5"})
  void twoVotesAtOnceAreStoredInTurnAndNeverLowerTheTerm(long second, String expected)
      throws Exception {
    try (SystemScheduler scheduler = new SystemScheduler(1, _ -> steps.add("halt"))) {
      PatientVotes votes =
          new PatientVotes(scheduler, _ -> {}, () -> false, _ -> steps.add("fail"));
      List<FutureTask<Void>> both = List.of(begin(votes, 5), begin(votes, second));
      sync.complete(null);
      for (FutureTask<Void> vote : both) {
        vote.get();
      }
      assertThat(String.join("; ", steps)).isEqualTo(expected);
    }
  }
}
