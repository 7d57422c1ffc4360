package io.isochron.coordinator.write;

/** The stream of a statement in the write's own session, whose failure rolls the write back. */
abstract class StatementStream implements ChangeStream {
  private final Runnable rollBack;
  private boolean finished;

  StatementStream(Runnable rollBack) {
    this.rollBack = rollBack;
  }

  @Override
  public final void finish() {
    finished = true;
  }

  @Override
  public final void fail() {
    if (!finished) {
      rollBack.run();
    }
  }
}
