package io.isochron.coordinator.write;

/** The stream of a statement in the write's own session. */
abstract class StatementStream implements ChangeStream {
  private final Runnable onFailure;
  private boolean finished;

  StatementStream(Runnable onFailure) {
    this.onFailure = onFailure;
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
      finished = true;
      onFailure.run();
    }
  }
}
