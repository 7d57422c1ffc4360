package io.isochron.gateway.read;

import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.exchange.Resources;
import io.isochron.gateway.session.SessionState;

/** A query that runs on its gateway's report threads, and in a session's memory. */
public abstract class SessionContext implements QueryContext {
  final SessionState session;

  SessionContext(SessionState session) {
    this.session = session;
  }

  @Override
  public Resources newResources() {
    return session.cluster().reports().lease(session.limits());
  }

  @Override
  public long memoryLimit() {
    return session.cluster().queryMemoryBytes();
  }

  @Override
  public Account memory() {
    return session.memory();
  }
}
