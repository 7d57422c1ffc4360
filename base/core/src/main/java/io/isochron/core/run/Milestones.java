package io.isochron.core.run;

import java.util.Locale;

/**
 * Prints when a node has done a step of a staged write, if {@code ISOCHRON_TIMELINE} is set. The
 * lines of all nodes together show which phase and which machine a write waited for.
 *
 * <p>It gains no speed, and is off since one large write prints thousands of lines. Turn it on to
 * make the table of journal/where-the-time-goes.md.
 */
public final class Milestones {
  private static final boolean IS_ON =
      !System.getenv().getOrDefault("ISOCHRON_TIMELINE", "").isEmpty();

  /** In the order of a write. */
  public enum Step {
    PARSED,
    RECEIVED,
    SEALED,
    COMMITTED,
    APPLIED
  }

  private Milestones() {}

  public static void note(Step step, Scheduler clock) {
    if (IS_ON) {
      System.out.println(
          "@@ " + clock.now().toEpochMilli() + " " + step.name().toLowerCase(Locale.ROOT));
    }
  }
}
