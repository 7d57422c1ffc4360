package io.isochron.pgwire;

import static java.util.Objects.requireNonNull;

import io.isochron.core.run.MemoryBudget.Account.Hold;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a statement, whose rows the client may fetch a few at a time. */
final class Portal {
  /** The event loop writes no block that costs more than copying so many bytes. */
  private static final long MOST_COST_ON_LOOP = 2 << 20;

  private @Nullable List<ResultColumn> columns;
  private final FormatCodes codes;
  private final Consumer<@Nullable List<ResultColumn>> onDescribed;
  private final BooleanSupplier unseen;
  private final Hold memory;
  private long blockBytes;

  /** The latest when it was made, or once it has started, when it did. */
  long savepoint;

  /** Whether it has been run, with others, before its Execute was taken. */
  boolean ranAhead;

  /** As {@link Prepared#needsSync}. */
  BooleanSupplier needsSync = () -> false;

  /** As {@link Prepared#noteNames}. */
  Supplier<Runnable> names = () -> () -> {};

  private Runnable requireSameNames = () -> {};
  private Session.@Nullable Step unstarted;
  private @Nullable RowSource source;
  private ResultFormats.Row formats = ResultFormats.Row.EMPTY;
  private RowSource.@Nullable Block block;
  private int nextRow;
  private boolean isCostly;
  private LongFunction<String> tags = rows -> "SELECT " + rows;

  Portal(
      Session.Step step,
      @Nullable List<ResultColumn> columns,
      FormatCodes codes,
      Consumer<@Nullable List<ResultColumn>> onDescribed,
      BooleanSupplier unseen,
      Hold memory) {
    this.memory = memory;
    this.onDescribed = onDescribed;
    this.unseen = unseen;
    this.unstarted = step;
    this.columns = columns;
    this.codes = codes;
  }

  void describe(Replies replies) {
    replies.rowDescription(columns, codes);
    onDescribed.accept(columns);
  }

  /**
   * Whether its columns will be those that it finds when it starts, unless it is described first.
   */
  boolean mayGetOtherColumns() {
    return columns != null && codes.fitAny() && unseen.getAsBoolean();
  }

  boolean returnsRows() {
    return columns != null;
  }

  boolean isStarted() {
    return unstarted == null;
  }

  void noteNames() {
    requireSameNames = names.get();
  }

  CompletableFuture<Result> start() {
    Session.Step step = requireNonNull(unstarted);
    unstarted = null;
    requireSameNames.run();
    return step.run();
  }

  void open(Result.Rows rows, ResultFormats.Row wanted) {
    columns = columns == null ? null : rows.columns();
    source = rows.source();
    tags = rows.source()::tag;
    formats = wanted;
  }

  void open(Result.Rows rows, ResultFormats known) {
    open(rows, known.of(rows.columns(), codes));
  }

  /** Whether {@link #fetch} and {@link #close} must be kept off the event loop. */
  boolean blocks() {
    return source != null && source.blocks();
  }

  /**
   * Writes up to {@code limit} rows, running {@code afterRow} after each; returns how many. It
   * stops early if that leaves the replies {@linkplain Replies#isOverfull overfull}.
   */
  long fetch(long limit, Replies replies, Runnable afterRow) {
    return fetch(limit, replies, afterRow, false);
  }

  /** The same on the event loop, where it also stops before a block that would take long. */
  long fetchOnLoop(long limit, Replies replies) {
    return fetch(limit, replies, () -> {}, true);
  }

  private long fetch(long limit, Replies replies, Runnable afterRow, boolean isOnLoop) {
    long count = 0;
    while (count < limit && source != null) {
      if (block != null && nextRow < block.rows()) {
        if (isOnLoop && isCostly) {
          break;
        }
        replies.dataRow(block.columns(), nextRow++, formats.columns());
        count++;
        afterRow.run();
        if (replies.isOverfull()) {
          break;
        }
      } else {
        block = source.next();
        nextRow = 0;
        countBlock();
        if (block == null) {
          closeSource();
        } else if (!source.blocks()) {
          isCostly = blockBytes + formats.writingCost(block) > MOST_COST_ON_LOOP;
        }
      }
    }
    return count;
  }

  boolean hasEnded() {
    return source == null;
  }

  /** A block counts twice, since a slow client leaves it waiting as replies too. */
  private void countBlock() {
    long bytes = 0;
    for (int i = 0; block != null && i < block.columns().length; i++) {
      bytes += 2 * block.columns()[i].byteSize();
    }
    bytes = bytes < RowSource.COUNTED_BYTES ? 0 : bytes;
    memory.add(bytes - blockBytes);
    blockBytes = bytes;
  }

  String tag(long rows) {
    return tags.apply(rows);
  }

  void close() {
    closeSource();
    memory.close();
  }

  private void closeSource() {
    if (source != null) {
      source.close();
      source = null;
    }
  }
}
