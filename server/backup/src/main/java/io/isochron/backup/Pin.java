package io.isochron.backup;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a backup's delta readable by a tag. The tag is replaced often, and catalog members drop one
 * that is not, so a backup that dies holds nothing back for long.
 */
final class Pin implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Pin.class);

  /** A tag lasts at least this long, and at most twice that. */
  static final Duration LIFE = Duration.ofMinutes(2);

  /** No user has this name. */
  private static final String OWNER = "";

  private static final String PREFIX = "backup-";

  private final Operator operator;
  private final CatalogState state;
  private final long serial;
  private final CompletableFuture<Done> closing = new CompletableFuture<>();
  private final CompletableFuture<Done> keeping;

  /**
   * For a new backup. Of two that begin with one state, the second is refused and must read the
   * state again, since a chain's consumer is named after it before version 4.
   */
  static Pin first(Operator operator, CatalogState state) {
    return new Pin(operator, state, String.valueOf(state.index()));
  }

  static Pin again(Operator operator, CatalogState state) {
    return new Pin(operator, state, UUID.randomUUID().toString());
  }

  private Pin(Operator operator, CatalogState state, String ending) {
    this.operator = operator;
    this.state = state;
    String first = PREFIX + ending;
    long index = create(first);
    serial = state.formatVersion() >= 4 ? index : 0;
    keeping = operator.scheduler().spawn(Futures.asSupplier(() -> keep(first)));
  }

  static boolean owns(Tag tag) {
    return tag.user().equals(OWNER);
  }

  /** As in {@link Contents}. */
  long serial() {
    return serial;
  }

  private long create(String name) {
    List<Integer> tables = Backup.copied(state).stream().map(Table::id).toList();
    return operator
        .ask(OperatorMethods.SUBMIT, new Command.CreateTag(name, state.lastDelta(), tables, OWNER))
        .index();
  }

  private void keep(String first) {
    String tag = first;
    while (!operator.scheduler().awaitDone(closing, LIFE.dividedBy(6))) {
      try {
        String next = PREFIX + UUID.randomUUID();
        create(next);
        drop(tag);
        tag = next;
      } catch (IsochronException e) {
        LOG.warn("The backup's tag was not renewed: {}", e.getMessage());
      }
    }
    drop(tag);
  }

  private void drop(String tag) {
    try {
      operator.ask(OperatorMethods.SUBMIT, new Command.DropTag(tag));
    } catch (IsochronException e) {
      LOG.warn("The tag {} is left to expire: {}", tag, e.getMessage());
    }
  }

  @Override
  public void close() {
    closing.complete(Done.DONE);
    Futures.join(keeping);
  }
}
