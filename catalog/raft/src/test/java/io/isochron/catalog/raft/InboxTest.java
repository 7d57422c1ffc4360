package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class InboxTest {
  /** The folder is read, and then replaced, as soon as Raft has been closed. */
  @Test
  void closingWaitsForTheMessageThatIsBeingHandled() throws InterruptedException {
    Inbox inbox = new Inbox(() -> false);
    CompletableFuture<String> disk = new CompletableFuture<>();
    var reply = inbox.handle(false, () -> CompletableFuture.completedFuture(disk.join()));
    Thread closing = Thread.ofPlatform().daemon().start(inbox::close);
    while (closing.isAlive() && closing.getState() != Thread.State.TIMED_WAITING) {
      closing.join(1);
    }
    assertThat(closing.isAlive()).isTrue();

    disk.complete("written");
    closing.join();
    assertThat(reply).isCompletedWithValue("written");
  }
}
