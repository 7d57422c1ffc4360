package io.isochron.console.health;

/** One part of a node that can be looked at. Thread-safe. */
@FunctionalInterface
public interface Vitals {
  /** Adds what it finds. May block for a few seconds, and never fails. */
  void check(Checkup checkup);
}
