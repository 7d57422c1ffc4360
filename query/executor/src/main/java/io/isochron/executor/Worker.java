package io.isochron.executor;

import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.eval.Scope;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.rows.Memory;

/** A task's memory, and the evaluators that are paid for from it. */
abstract class Worker implements Task, Scope {
  private final Resources resources;
  private final Memory memory;
  private final Memory buffers;
  private final Memory.Share kept;
  private final Memory.Share computing;
  private final Evaluators evaluators = new Evaluators(this);

  Worker(Resources resources, Memory memory, Memory buffers) {
    this.resources = resources;
    this.memory = memory;
    this.buffers = buffers;
    kept = memory.share("a list or a long constant");
    computing = memory.share("computing long values");
  }

  @Override
  public Evaluators evaluators() {
    return evaluators;
  }

  @Override
  public Memory memory() {
    return memory;
  }

  @Override
  public Memory buffers() {
    return buffers;
  }

  @Override
  public Resources resources() {
    return resources;
  }

  @Override
  public void keep(long bytes) {
    kept.add(bytes);
  }

  @Override
  public void hold(long bytes, boolean severalRows) {
    computing.set(bytes);
  }

  /** Gives back what its expressions hold. */
  void forgetValues() {
    kept.close();
    computing.close();
  }
}
