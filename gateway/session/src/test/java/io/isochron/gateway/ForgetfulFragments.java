package io.isochron.gateway;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.engine.fragment.Fragments;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.engine.fragment.Summarizer;
import io.isochron.executor.ShardFragments;
import java.lang.reflect.Proxy;
import java.util.Optional;

/**
 * The executor's fragments, with a bug for any materialized view that is first read while armed.
 */
final class ForgetfulFragments implements Fragments {
  static volatile boolean armed;

  private final Fragments real = new ShardFragments();

  @Override
  public PageCursor run(byte[] program, BatchCursor rows, Hold memory, Runnable check) {
    return real.run(program, rows, memory, check);
  }

  @Override
  public Optional<Fragments.Pushdown> pushdown(byte[] program) {
    return real.pushdown(program);
  }

  @Override
  public Summarizer summarizer(byte[] program) {
    return armed ? new Forgetful(real.summarizer(program)) : real.summarizer(program);
  }

  /** Never subtracts a row. */
  private record Forgetful(Summarizer real) implements Summarizer {
    @Override
    public Sum begin(int shard, Hold memory) {
      Sum sum = real.begin(shard, memory);
      return (Sum)
          Proxy.newProxyInstance(
              Sum.class.getClassLoader(),
              new Class<?>[] {Sum.class},
              (_, method, arguments) ->
                  method.getName().equals("subtract") && arguments[0] instanceof Batch
                      ? null
                      : method.invoke(sum, arguments));
    }

    @Override
    public boolean agree(byte[] one, byte[] other) {
      return real.agree(one, other);
    }
  }
}
