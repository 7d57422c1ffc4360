package io.isochron.catalog.feed;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.CatalogMethods.Event;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.catalog.wire.CatalogMethods.News;
import io.isochron.catalog.wire.Piece;
import io.isochron.core.bytes.Codec;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the polls that reach a member. All the nodes that need a whole state share one encoding
 * of it, for as long as the feed can take them on from there. Thread-safe.
 */
public final class Source {
  private record Whole(long index, Deadline fresh, CompletableFuture<News> news) {}

  private final Feed feed;
  private final Scheduler scheduler;
  private final Offers offers;
  private @Nullable Whole whole;

  public Source(Feed feed, Scheduler scheduler) {
    this.feed = feed;
    this.scheduler = scheduler;
    offers = new Offers(scheduler);
  }

  public CompletableFuture<News> poll(Known known) {
    return feed.hold(known.index())
        .thenCompose(
            _ -> {
              List<Event> events = feed.after(known);
              return events == null
                  ? wholeState(known.index())
                  : CompletableFuture.completedFuture(new News(events, null));
            });
  }

  public Piece piece(Piece.Wanted wanted) {
    return offers.piece(wanted);
  }

  private synchronized CompletableFuture<News> wholeState(long after) {
    if (whole == null
        || whole.index <= after
        || whole.fresh.hasPassed()
        || !feed.continues(whole.index)) {
      CatalogState state = feed.state();
      Supplier<News> encoding =
          () ->
              new News(List.of(), offers.offer(Codec.versioned(CatalogState.class).encode(state)));
      whole =
          new Whole(
              state.index(),
              scheduler.deadline(Offers.KEPT_FOR.dividedBy(6)),
              scheduler.compute(Scheduler.Pool.QUERY, encoding));
    }
    return whole.news.copy();
  }
}
