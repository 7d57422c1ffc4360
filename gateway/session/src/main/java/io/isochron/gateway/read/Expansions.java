package io.isochron.gateway.read;

import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.sql.Tables;

/**
 * Tables whose views count against a client's memory while a statement is planned, which it can
 * cancel.
 */
public final class Expansions implements Tables, AutoCloseable {
  private final Tables tables;
  private final Hold memory;
  private final Runnable check;
  private long bytes;

  public Expansions(Tables tables, Account account, Runnable check) {
    this.check = check;
    this.tables = tables;
    memory = account.hold("the views of a statement");
  }

  @Override
  public Relation resolve(Reference reference) {
    return tables.resolve(reference);
  }

  @Override
  public void expandTo(long total) {
    bytes = Math.max(bytes, total);
    memory.set(bytes);
  }

  @Override
  public void checkCancelled() {
    check.run();
  }

  long bytes() {
    return bytes;
  }

  @Override
  public void close() {
    memory.close();
  }
}
