package io.isochron.coordinator.write;

/** The stream of a statement in the write's own session, whose failure rolls the write back. */
abstract class StatementStream implements ChangeStream {
  private final Runnable rollBack;
  private boolean finished;

  StatementStream(Runnable rollBack) {
    this.rollBack = rollBack;
  }

  /** The last step of a statement that has succeeded so far. */
  void finishing() {}

  @Override
  public final void finish() {
    finishing();
    finished = true;
  }

  @Override
  public final void fail() {
    if (!finished) {
      rollBack.run();
    }
  }
}
