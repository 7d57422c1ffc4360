package io.isochron.gateway.slice;

import io.isochron.core.bytes.Since;
import io.isochron.core.run.Done;
import io.isochron.executor.context.Slice;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages between the gateway that has a report and one that computes a slice of it. */
public final class SliceCalls {
  /** A gateway answers {@link #NEXT} within this time, with or without rows. */
  static final Duration PATIENCE = Duration.ofMillis(250);

  /** Asks for help. The cores are the asker's if the two have one host, and otherwise null. */
  public record Ask(byte @Nullable [] cores) {}

  public record Offer(boolean isFree) {}

  /** A slice to compute, once the catalog's state has reached an index. */
  public record Start(
      UUID id,
      long index,
      Slice slice,
      @Nullable String engine,
      long maxWaitMillis,
      @Since(5) String user) {}

  /** Asks for the page after so many. */
  public record Next(UUID id, long pages) {}

  /** A packed batch; or no bytes, at the end or while the slice is still being computed. */
  public record Page(byte[] rows, boolean isEnd) {}

  public record Stop(UUID id) {}

  static final Method<Ask, Offer> ASK =
      Method.of("ask-for-slice", Lane.CONTROL, Ask.class, Offer.class);
  static final Method<Start, Done> START =
      Method.of("start-slice", Lane.BULK, Start.class, Done.class);
  static final Method<Next, Page> NEXT = Method.of("slice-page", Lane.BULK, Next.class, Page.class);
  static final Method<Stop, Done> STOP =
      Method.of("stop-slice", Lane.CONTROL, Stop.class, Done.class);

  private SliceCalls() {}
}
