package io.isochron.core.run;

import java.util.function.Supplier;

/**
 * A place between two steps of long work, such as a merge or a checkpoint, at which whoever started
 * the work may hold it back for a moment. No lookup may need a lock that is held there.
 */
public final class YieldPoint {
  private static final ScopedValue<Runnable> GIVE_WAY = ScopedValue.newInstance();
  private static final ScopedValue<Boolean> HURRY = ScopedValue.newInstance();

  private YieldPoint() {}

  /** Runs work that calls {@code giveWay} at each yield point, beside any that it calls already. */
  public static <T> T with(Runnable giveWay, Supplier<T> work) {
    Runnable outer = current();
    Runnable both =
        () -> {
          giveWay.run();
          outer.run();
        };
    return ScopedValue.where(GIVE_WAY, both).call(work::get);
  }

  /** Work for another thread, which gives way as the calling thread would. */
  public static <T> Supplier<T> inheriting(Supplier<T> work) {
    Runnable giveWay = current();
    return () -> with(giveWay, work);
  }

  /** Runs work that others wait for, whatever it is part of. */
  public static <T> T inAHurry(Supplier<T> work) {
    return ScopedValue.where(HURRY, true).call(work::get);
  }

  /** Whether the caller should be held back only where it must be. */
  public static boolean isInAHurry() {
    return HURRY.isBound();
  }

  /** May block. */
  public static void pass() {
    current().run();
  }

  private static Runnable current() {
    return GIVE_WAY.orElse(() -> {});
  }
}
